//! Why recent reads were `unavailable`, for the status. The cause is usually at another peer.

use std::time::Duration;

use lumen_completeness::{Tally, Veto};
use lumen_core::{Address, AddressRange, Problem};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Without a further read, nothing shows that the cause still applies.
const LIFETIME: Duration = Duration::from_secs(90);

/// The time, address and cause of the latest read or listing step that could not prove absence.
#[derive(Default)]
pub(super) struct FailedProofs(Mutex<Option<(Instant, Address, String)>>);

impl FailedProofs {
    pub fn record_failure(&self, address: Address, tally: &Tally) {
        *self.0.lock() = Some((Instant::now(), address, describe_cause(tally)));
    }

    pub fn record_success(&self, range: AddressRange) {
        (self.0.lock()).take_if(|(_, address, _)| range.contains(*address));
    }

    pub fn find_problem(&self) -> Option<Problem> {
        let latest = self.0.lock();
        let (_, _, cause) = latest.as_ref().filter(|it| it.0.elapsed() < LIFETIME)?;
        let message =
            format!("A recent read was unavailable, or an export incomplete, because {cause}");
        Some(Problem::new("reads_unavailable", message))
    }
}

/// The cause and its remedy.
fn describe_cause(tally: &Tally) -> String {
    let veto = (tally.iter_vetoes()).find_map(|(id, veto)| Some((id, describe_veto(veto)?)));
    if let Some((machine_id, description)) = veto {
        format!("the peer on machine {machine_id:?} {description}")
    } else if let Some(peer_id) = tally.list_unanswered_announcers().first() {
        format!(
            "peer {peer_id} hands off records and does not answer. Start that peer, or retry in 3 minutes."
        )
    } else if !tally.has_enough_answers()
        && let Some((_, machine_id)) = tally.iter_silent_holders().next()
    {
        format!(
            "holders do not answer, such as the one on machine {machine_id:?}. Retry. If this lasts, \
            check the network connection and those machines."
        )
    } else if tally.is_proven() {
        "a peer has reported records and not delivered them, or the neighbors have just changed. \
        Retry. If this lasts, check the network connection, the rate limits and the clocks."
            .to_owned()
    } else {
        "too few holders have answered that they have every record. Retry. If this lasts, check the \
        network connection, start the offline peers, and follow `lumen status` on the online ones."
            .to_owned()
    }
}

/// `None` if other holders can prove absence despite `veto`.
fn describe_veto(veto: Veto) -> Option<&'static str> {
    Some(match veto {
        Veto::Incomplete | Veto::Unreconciled | Veto::Lagging | Veto::Merge => return None,
        Veto::PartitionSuspected => {
            "suspects a partition. Reconnect or start the machines that it has lost. Only if they \
            are gone for good, run `lumen recover` on that peer."
        }
        Veto::PartialHolders => {
            "waits for holders that ran during an outage. Start the machines that its status names. \
            Only if they are gone for good, run `lumen recover` on that peer."
        }
        Veto::VersionConflict => {
            "has contact with members of another wire version. Upgrade lumen on all machines."
        }
        Veto::PendingHandoff => "waits for records that other peers hand off. Retry in 3 minutes.",
        Veto::Unreadable => {
            "has a record that is unreadable or from the future. Check its disk and the clocks."
        }
        Veto::AuthorAudits => "waits for authors after an outage. Retry in 2 minutes.",
        Veto::Unknown => "gives a reason that this release does not know. Upgrade lumen.",
    })
}

#[test]
fn problem_names_the_holder_that_suspects_a_partition() {
    use lumen_completeness::{Answer, Verdict};

    let (mut tally, failed_proofs) = (Tally::default(), FailedProofs::default());
    for (index, veto) in [(1, Veto::Incomplete), (2, Veto::PartitionSuspected)] {
        let peer_id = lumen_core::PeerId([index; 32]);
        let answer = Answer {
            verdict: Verdict::Vetoed(veto),
            lineages: Vec::new(),
            lost_machine_count: 0,
            referral: None,
            reconciled_positions: Default::default(),
        };
        tally.add_holder(peer_id, &format!("machine-{index}").into());
        tally.set_answer(peer_id, answer);
    }
    failed_proofs.record_failure(5, &tally);
    failed_proofs.record_success(AddressRange::new(6, 1));
    let message = failed_proofs.find_problem().unwrap().message;
    assert!(message.contains(r#""machine-2" suspects a partition"#));
    assert!(message.ends_with("run `lumen recover` on that peer."));
    failed_proofs.record_success(AddressRange::new(5, 1));
    assert_eq!(failed_proofs.find_problem(), None);
}
