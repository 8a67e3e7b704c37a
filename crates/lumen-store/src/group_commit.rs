//! Lets one thread process the requests of all threads that wait at the same time.

use std::collections::BTreeMap;

use parking_lot::{Condvar, Mutex, MutexGuard};

/// Each request belongs to a blocked thread, so the thread count bounds the queue.
pub(crate) struct GroupCommit<Request, Response> {
    state: Mutex<CommitQueueState<Request, Response>>,
    group_finished: Condvar,
}

struct CommitQueueState<Request, Response> {
    /// The requests with the sequence numbers just below `next_sequence_number`.
    requests: Vec<Request>,
    next_sequence_number: u64,
    responses: BTreeMap<u64, Response>,
    has_leader: bool,
}

impl<Request, Response> GroupCommit<Request, Response> {
    pub fn new() -> Self {
        let state = CommitQueueState {
            requests: Vec::new(),
            next_sequence_number: 0,
            responses: BTreeMap::new(),
            has_leader: false,
        };
        Self {
            state: Mutex::new(state),
            group_finished: Condvar::new(),
        }
    }

    /// Blocks until this thread or another has passed `request` to its `process_group`, which
    /// must return one response per request, in order.
    pub fn submit_request(
        &self,
        request: Request,
        process_group: impl Fn(Vec<Request>) -> Vec<Response>,
    ) -> Response {
        let mut state = self.state.lock();
        let sequence_number = state.next_sequence_number;
        state.next_sequence_number += 1;
        state.requests.push(request);
        loop {
            if let Some(response) = state.responses.remove(&sequence_number) {
                return response;
            }
            if state.has_leader {
                self.group_finished.wait(&mut state);
                continue;
            }
            let requests = std::mem::take(&mut state.requests);
            let first_sequence_number = state.next_sequence_number - requests.len() as u64;
            state.has_leader = true;
            let responses = MutexGuard::unlocked(&mut state, || process_group(requests));
            state.has_leader = false;
            state
                .responses
                .extend((first_sequence_number..).zip(responses));
            self.group_finished.notify_all();
        }
    }
}
