# Ctrl-C did not cancel `leave`

**Found by** the operator tester, a model. After SIGINT, the peer went on leaving, exited when a fifth machine joined, and stayed out.

**Cause.** The handler ran the departure in a detached task, so the guard that restores the slice was never dropped.

**Fix.** The wait runs in the request's future, which a disconnect drops. Only the marker and the exit after a success are detached.
A signal handler in the command would have missed SIGKILL and other HTTP clients.

**Test.** `leave_cancellation::peer_takes_its_slice_again_after_the_leave_command_is_killed`, on real processes.

**Cost.** An HTTP client must keep its connection open until `POST /v1/leave` answers.
