package sqlexpr
