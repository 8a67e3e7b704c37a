# The hedges of a write had no bound

**Found by** the limits tester, a model. Three minutes after a burst, the requests to holders alone took 3.7 packets per peer and second, where all of the same load normally takes 1.8.

**Cause.** A late voter made its coordinator ask all others. A late coordinator made the author ask all voters, and then all holders. Each step depended only on a timer, so a failed write cost several times a successful one.
A coordinator also went on for 8 s after its only response.

**Fix.** Each request that follows a silence or an error takes a token of the peer's retry budget, and so does each request of an author that replaces its coordinator. Without a token, the fan-out waits for its running requests and tries again after 0.4 s.
Peers that have reported a backlog are the last choice as voters and coordinators, and are never spares. The fan-out for an exchange ends with its response, after 4 s at most.

**Cost.** An author with over about 10 writes at a dead coordinator, and no responses meanwhile, hedges the others at 2 requests per second (arithmetic). A write to busy voters has no spare.

**Test.** `write_costs::hedges_of_a_coordinator_are_bounded_by_its_retry_budget` in the simulator: 100 writes to voters with stalled disks take 795 datagrams, and 946 without the budget. The choice of peers without a backlog has no test of its own.
