# Speed at full size

## The questions, written down first

1. Before the changes, at `7a341146`: what did the last fixes cost on 400 machines? What fills them at rush hour, where the last run left no profile? What do a tick, the corrections and the expiry wait for?
   Three nodes rehearse the scripts. The costs in question grow with the fleet, and 96 machines hid them before, so the answer takes 400.
2. After the changes: what does each kind of job gain there, and what is then the largest cost?
3. On the final code: how does it compare with `6e1913a7` on the same machines, in turn?
