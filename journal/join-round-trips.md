# The round trips of a returning peer's join

## Problem

With a join by referral, the first stored contact answered after 150 ms, but the neighborhood was known only after 590 to 740 ms in 35 of 36 real runs. The first
source was connected 90 ms later still. The traces showed three causes.

| Cause | Cost | Change |
|---|---|---|
| The view was requested from the nearest named peer, which was offline. The search asked such peers in turn. | 360 ms each | The 4 nearest named peers get a small request at once, and so do those that they name. Only a responder is asked for the view. |
| Sources were dialed early only if a stored contact knew the neighborhood, and the nearest public peers need not be holders. | 90 ms | A peer near the target names its public holders, itself included. |
| A view exceeds what an unvalidated address may receive. | 80 ms | A named peer within a slice's length is dialed with the first request. Its handshake validates the address. |

## Result

Real processes behind NAT, with a cold page cache; times from the start of the process. The series did not alternate.

| Build | Runs | The neighborhood is known | The first round starts |
|---|--:|---|---|
| Before | 36 | 335 to 743 ms, usually 690 | 421 to 853 ms, usually 780 |
| The first two changes | 36 | 383 to 538 ms, usually 400 | 2 to 7 ms later |
| All three | 24 | 297 to 412 ms, usually 310; once 872 after a slow start of the process | 2 to 9 ms later |

That is 50 ms for the process and 3 round trips: a stored contact, a near peer, and the view. Without UDP it takes 470 to 620 ms, because two of those need a TCP handshake.

## Wrong guess

I took a response as proof that the responder had validated the address. It does so only once a reply would exceed its allowance, so the second build still needed two
round trips for the view.

## Not built

| Option | Would save | Why not |
|---|---|---|
| Asking every named peer for the view at once | 80 ms | Each view has 14 to 34 kB, and `overnight` moves 300 kB in all. |
| Padding the request for the view | The same as the early dial | 9 kB for nothing, whereas the connection then carries records |
| Starting rounds before the view | 80 ms | The slice is not sized yet, and network time is not confirmed. |
