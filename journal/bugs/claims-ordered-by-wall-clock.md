# Claims were ordered and identified by wall clocks

**Found by** the history, network, reports and operator testers, all models, on real processes, and by one simulated seed.

| Symptom | Cause |
|---|---|
| One short run with a fast clock made saved records `not_found` | Its claim outranked every later one |
| A fast founder's old image was not exposed, and an orderly restart left ranges `partial` | The founding gap ended in the future, so every claim looked like a founder's |
| Correcting the founder's clock blocked the network | A guard took the present clock for the wrong one |
| A range awaited holders that had left | The median clock stepped back, and an older claim sorted as the newest |
| After an upgrade from 0.1.0, or 32 outages, the founder's image was not exposed | The founding gap was never stored, or was the first to be dropped |

## Options

- **Random IDs per outage, with counters.** Peers close one outage concurrently and would draw different IDs. A founder's image that rejoins its
  network would also carry an ID that nobody continues. Not built.
- **A counter beside the times.** It orders claims, but gaps would still hold wrong times. Not built.
- **An inherited clock.** Chosen: gaps keep their form, and peers of 0.2.0 can still read them.

## Fix

The claim clock is a Lamport clock that also counts monotonic time. Only the length of an outage comes from network time.
A negative length is taken modulo 8.9 years: as 0, it would let a restored image reuse the times of the true history. The end of the founding gap thus
identifies the founding. A lineage that began inside another's gap is never continued by it.

Old claims are read in place, so that peers which are not upgraded agree with them: a missing founding gap counts as an empty one, and a founding gap
from the future as ended. `slice.state` has version 4.

Two first attempts failed their tests. An old claim from the future continued nothing, not even a new store's empty claim. And a claim derived from other
ranges changed once those became complete, so a blocked range stores it.

**Tests.** `tests/rules/clocks.rs`, with 27 combinations of a founder's clocks, and `founding_gap_outlasts_any_number_of_outages`. The model has fast and slow
clocks; `5,3,1,1:FastClock+SlowClock` passes with 2.5 million states. The six reproductions pass on real processes.

**Cost.** About 20 bytes per round (arithmetic).

**Not repaired.** Where 0.2.0 has already rewritten a founding gap, the range needs `lumen recover` once. A founding gap that it has dropped stays lost.
Its claim from a fast clock cannot be recognized once that time has passed. In run A, a member records holders 1 to 3 at hour 2 and stops; peer 0 takes over through churn, and records itself
alone at hour 3. In run B, peer 0 wrote that claim at hour 1 with a clock 2 hours fast, and is restored to it. The release stored no other clock, so the two `slice.state` files are equal
in both runs. A must complete, so B does.

In B, the member can also have an old record that peer 0 lacks. So can it in A: an author with an old timestamp wrote it to the member just before both stopped, and it was never saved. A replica's frame has
no arrival time and no mark that it was saved, so the logs are equal too. Release 0.2.0 reported no [log extents](old-images-end-separation.md).
See also [an image with its clock](image-restored-with-its-clock.md).
