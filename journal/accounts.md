# Who owns the rules of accounts

Until `60131d5`, go-mysql-server ran GRANT, REVOKE and the rest, and decided logins. Each hole that was noticed got a patch in front of it
([six of them](statements-before-the-planner.md)). Testers (models) then found five more scripts' worth, all in the engine's own rules:
the guess that few were left was wrong.

More patches would have meant checking every statement before the engine and correcting its result after. So `internal/sql/account` has the rules, free of I/O.
The engine lends only its encoding and its `mysql` tables, so accounts of earlier releases load unchanged.

An account's id is in its `User_attributes`, which that encoding already had. It tells an account from a dropped one of its name.
`TestAccountsFollowTheModel` runs random statements against a plain model.
