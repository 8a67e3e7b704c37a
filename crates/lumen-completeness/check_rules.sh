#!/usr/bin/env bash
# Disables one safety rule at a time in a temporary copy of the source, and fails unless the model,
# or else a test in tests/rules, then fails. Arguments select rules by a part of their names.
set -euo pipefail

repository=$(cd "$(dirname "$0")/../.." && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cp -r "$repository"/{.cargo,Cargo.lock,Cargo.toml,crates} "$copy"
cd "$copy"
export CARGO_TARGET_DIR=$copy/target RUST_BACKTRACE=0
selected_names=("${@:-}")
exit_code=0
declare -A passing_bounds

# `bounds` is a value of LUMEN_MODEL_BOUNDS, or `rules`.
check_rule() {
    local name=$1 bounds=$2 file=crates/lumen-completeness/src/$3 correct_code=$4 faulty_code=$5
    grep --quiet --fixed-strings "${selected_names[@]/#/--regexp=}" <<< "$name" || return 0
    local original test_name=model failure='left: Some.*'
    original=$(< "$file")
    [[ $bounds == rules ]] && test_name=rules failure='---- .* stdout'
    if [[ -z ${passing_bounds[$bounds]:-} ]]; then
        LUMEN_MODEL_BOUNDS=$bounds cargo test --quiet --package lumen-completeness --test $test_name -- --skip known_issue_ &> output.txt ||
            { echo "$name: the bounds $bounds fail without a disabled rule"; exit_code=1; return; }
        passing_bounds[$bounds]=1
    fi
    printf '%s\n' "${original/"$correct_code"/"$faulty_code"}" > "$file"
    LUMEN_MODEL_BOUNDS=$bounds cargo test --quiet --package lumen-completeness --test $test_name -- --skip known_issue_ &> output.txt || true
    if evidence=$(grep --max-count=1 --only-matching -e "$failure" output.txt); then
        echo "$name: caught by $test_name; $evidence"
    else
        echo "$name: NOT caught, or $file no longer contains: $correct_code"
        exit_code=1
    fi
    printf '%s\n' "$original" > "$file"
}

check_rule "write quorum of a catch-up" 6,1,1,0:Slowness evidence.rs 'else if !has_quorum' 'else if false'
check_rule "all holders after a long outage" 6,3,0,2 evidence.rs 'self.is_recent(claim) && {' '{'
check_rule "at most 2 missing machines" 7,3,0,1 evidence.rs 'lost_count < WRITE_QUORUM' 'true'
check_rule "missing machines are a minority" 5,1,1,1 evidence.rs '2 * lost_count <' 'lost_count <'
check_rule "an old store counts as missing" 5,2,1,1:OldImage evidence.rs 'duration_since(returned.stored_through)' 'duration_since(recorded_at)'
check_rule "one returned holder has the records" 5,1,1,1:LostStore evidence.rs '.any(|it| self.has_records(it.peer_id, claim))' '.any(|_| true)'
check_rule "a source counts only while complete" rules evidence.rs '!report.claim.is_current()' 'true'
check_rule "a gap breaks the lineage" 5,3,1,1:FounderImage claim.rs '<= tolerance' '<= Duration::MAX'
check_rule "a reader compares lineages" 6,3,1,1:FounderImage absence.rs '.all(is_continued)' '.all(|_| true)'
check_rule "write quorum of a read" 6,1,1,1:Slowness absence.rs 'self.iter_silent_holders()' 'self.iter_silent_holders().take(0)'
check_rule "a veto overrides confirmations" 7,2,1,1:Departure absence.rs 'if veto.applies_to_all_holders()' 'if false'
check_rule "announcements are ordered" 6,2,1,1:Departure announcements.rs '> latest.sequence_number' '!= latest.sequence_number'
check_rule "pending handoff" 6,2,1,1:Departure announcements.rs 'announcement.range.overlaps(range)' 'false'
check_rule "suspected partition" 7,1,0,1 machine/queries.rs 'if self.view.is_partition_suspected' 'if false'
check_rule "unstored record" 6,0,1,1:FullDisk machine/mod.rs 'is_lagging = true' 'is_lagging = false'
check_rule "merge rounds" 6,1,1,1:Partition machine/queries.rs 'Some(Veto::Merge)
        } else if !self.list_unreconciled' 'None
        } else if !self.list_unreconciled'
check_rule "recent round" 6,0,1,1:Slowness machine/queries.rs '!self.list_unreconciled_ranges(now, range).is_empty()' 'false'
check_rule "rounds from before a reset" 6,0,1,0:DelayedRounds machine/mod.rs 'status.reset_at <= round.version' 'true'
check_rule "new epoch" 6,0,1,0:DelayedRounds machine/mod.rs 'view.epoch != self.view.epoch' 'false'
check_rule "damage" 6,0,1,1:Damage machine/mod.rs 'self.apply_damage(range),' '(),'
check_rule "departed holders stay in the set" 6,3,0,1 holders.rs 'now - time < DEPARTED_HOLDER_RETENTION' 'false'

check_rule "a transfer counts toward no quorum" 6,1,1,0:Slowness evidence.rs '|it| it.checked_at.is_some()' '|_| true'
check_rule "lagging sources exempt no holder" rules evidence.rs '&& lagging_claims.is_empty() {' '{'
check_rule "newer claims are inherited" rules evidence.rs '!open_claims.iter().any(is_own)' 'false'
check_rule "a complete store inherits no claim" rules evidence.rs '!self.own_claim.is_current()' 'true'
check_rule "only known ranges are judged" rules machine/judgment.rs 'intersect(self.view.known_range)' 'intersect(AddressRange::FULL)'
check_rule "withdrawn ranges keep their claims" 5,2,2,0:Departure+FounderImage machine/mod.rs '.take(MAX_WITHDRAWN_CLAIM_COUNT)' '.take(0)'
check_rule "deleted records are not claimed" rules machine/mod.rs 'claim.stored_through = Timestamp::MIN' '()'
check_rule "holders beyond a partition stay in the set" rules holders.rs 'view.is_partition_suspected' 'false'
check_rule "one clock cannot date a claim" rules machine/time.rs 'if is_reliable' 'if true'
check_rule "the founding gap is exact" 5,2,1,1:FounderImage+YoungNetwork claim.rs 'if gap.is_founding() || other_gaps.iter().any(contains_founding)' 'if false'
check_rule "answers are revised" rules machine/queries.rs 'if !is_intact' 'if false'
check_rule "version conflict" 6,1,1,1:VersionSplit machine/queries.rs 'if self.view.has_version_conflict' 'if false'
check_rule "a reader needs an intact view" rules machine/queries.rs 'self.disrupted_at <= version' 'true'
check_rule "upload before withdrawal" rules merge.rs 'MERGED_HOLDER_COUNT: usize = 2' 'MERGED_HOLDER_COUNT: usize = 0'
check_rule "required answers" rules absence.rs 'self.required_ids.is_empty()' 'true'
check_rule "three confirmations" rules absence.rs '>= required_count' '>= 1'
check_rule "a lagging store forgets no holder" rules holders.rs 'time >= min_end_time' 'false'
check_rule "former holders of lagging stores" 5,2,2,1:Departure+FullDisk evidence.rs 'missing_sets?.into_iter()' 'missing_sets?.into_iter().take(0)'
check_rule "a holder lost without a recent round" rules machine/mod.rs 'self.reset_range(part, mark_as_lagging)' 'drop(part)'
check_rule "neighbors that are no holders" 5,2,2,0:Departure+FounderImage evidence.rs 'needs_all_neighbors ||' ''
check_rule "a departed source is awaited" 5,2,2,1:Slowness+FounderImage machine/mod.rs 'self.await_departed_source(peer)' 'drop(peer)'
check_rule "a store that acknowledges is compared" 6,2,0,0 statuses.rs 'status.is_new = false' '()'
check_rule "other ranges expose a founder image" rules claim.rs '!claim.is_founding()' 'false'
check_rule "a damaged store is no evidence" rules claim.rs 'self.stored_through = DAMAGED' '()'
check_rule "stored holders beyond a partition" rules holders.rs 'end_times.insert(missing, Some(now))' '()'
check_rule "the claim clock is inherited" rules machine/time.rs '(self.clock.get_time(now)).unwrap_or' 'None.unwrap_or'
check_rule "a skipped period is a gap" rules machine/time.rs 'it.duration() > TIME_RESOLUTION' 'false'
check_rule "an estimated outage orders nothing" rules claim.rs '!self.estimated_outage.is_some_and(contains_time)' 'true'
check_rule "a future claim orders nothing" rules claim.rs '!is_from_future' 'true'
check_rule "a founding without a gap" rules machine/mod.rs 'claim.may_be_unmarked_founding(self.own_id)' 'false'
check_rule "the founding gap is kept" rules claim.rs 'drain(1..=gaps' 'drain(..gaps'
check_rule "a complete holder learns open claims" rules machine/mod.rs 'it.has_open_claim = true' '()'
check_rule "partial holders are recorded" 6,2,0,1:OngoingOutage machine/mod.rs 'self.record_partial_holders(now, &own)' '()'
check_rule "holder sets of other ranges" rules machine/queries.rs 'later_set.cloned()' 'None'
check_rule "lost holders count as omitted" rules evidence.rs 'intersects_every_quorum(machine_ids)' 'true'
check_rule "gossip within a minority" rules gossip_failures.rs 'self.0.push(peer_id)' '()'
check_rule "recovery outside the slice" rules machine/mod.rs 'self.drop_vetoing_claims(now)' '()'
check_rule "a repaired holder is checked again" rules evidence.rs '!self.is_intact(&check.claim, self.time)' 'false'
check_rule "a restarted source is checked again" rules evidence.rs 'reports.remove(part);' ''
check_rule "outdated stores count as omitted" rules evidence.rs '!has_source && is_outdated(id)' 'false && is_outdated(id)'
check_rule "one complete holder is checked" rules evidence.rs '&& !omits_all_sources' ''
check_rule "log extents" rules log_extents.rs 'it.has_record_after(current.start)' 'false'
check_rule "a received lineage is stored" rules machine/witnesses.rs 'claim.lacks_lineage(lineage)' 'false'
check_rule "received partial holders are stored" rules machine/witnesses.rs 'claim.partial_history.add_holder_sets(history);' ''
check_rule "separated holders stay in the set" rules machine/mod.rs 'self.recent_holders.renew_holder(now, &holder);' ''
check_rule "an omitted holder stays separated" rules separation.rs '&& !omitted_ids.contains(&peer_id)' ''
check_rule "a round from before a loss" rules evidence.rs '!is_reconciled(it.peer_id)' 'false && is_reconciled(it.peer_id)'
exit $exit_code
