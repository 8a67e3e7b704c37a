#!/usr/bin/env bash
# Usage: check_planted_bugs.sh [BUG...]
#
# Fails unless each of four classic bugs, and the removal of each listed safety rule, is detected.
# All are planted in one temporary copy of the source, each behind a value of $PLANTED_BUG.
set -euo pipefail

repository=$(cd "$(dirname "$0")/../.." && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cp -r "$repository"/{.cargo,Cargo.lock,Cargo.toml,crates} "$copy"
cd "$copy"

names=()
declare -A detectors

# Arguments: NAME DETECTOR FILE CORRECT_EXPRESSION FAULTY_EXPRESSION. DETECTOR is one of:
#   'FAULT PATTERN'   one of the first 100 seeds with only FAULT has a violation that matches PATTERN
#   'test FILTER'     a directed test fails, for a rule that the campaign does not reach
plant_bug() {
    local name=$1 file=crates/$3 correct=$4 faulty=$5 source
    source=$(< "$file")
    if [[ $source != *"$correct"* ]]; then
        echo "$name: $file no longer contains: $correct" >&2
        exit 1
    fi
    local is_planted="{ static IS_PLANTED: std::sync::LazyLock<bool> = std::sync::LazyLock::new(||
        std::env::var(\"PLANTED_BUG\").is_ok_and(|name| name == \"$name\")); *IS_PLANTED }"
    printf '%s\n' "${source/"$correct"/"(if $is_planted { $faulty } else { $correct })"}" > "$file"
    [[ -v detectors[$name] ]] || names+=("$name")
    detectors[$name]=$2
}

# Classic bugs.
plant_bug ack-before-fsync 'crash-in-disk-operation Durability.* is not fsynced' \
    lumen-store/src/writer.rs 'self.sync_data()?' '()'
plant_bug replicas-on-one-machine 'pair-destruction Durability.* are on 3 machines' \
    lumen-peer/src/writes/tally.rs 'machine_ids.insert(&self.signers[ballot].0.machine_id)' \
    'machine_ids.insert(&self.signers[ballot].0.machine_id) | true'
# A deletion without any confirmation counts as expired, so one is required.
plant_bug deletion-before-handoff 'full-quotas Durability.* deleted record' \
    lumen-peer/src/repair/confirmations.rs 'machine_ids.len() >= self.required_count' '!machine_ids.is_empty()'
plant_bug no-signature-check 'random-crash Integrity.*(invalid_signature|forged)' \
    lumen-peer/src/ingest.rs 'verify_batch(records)' \
    'records.into_iter().map(|bytes| lumen_core::Record::decode(bytes)
        .map(|record| unsafe { std::mem::transmute::<_, VerifiedRecord>(record) })).collect()'

# Quorums, in the whole peer. The model check of lumen-quorum covers each rule of the protocol.
file=lumen-quorum/src/configuration.rs
plant_bug minority-quorum 'even-partition Integrity|Listing|CatchUp' \
    $file '2 * vote_count > self.voters.len() && 2 * (vote_count - discount) >= self.voters.len()' \
    '3 * vote_count > self.voters.len()'
plant_bug no-restart-discount 'test old_disk_images_do_not_count_toward_a_majority' \
    $file 'restarted_count.min(self.get_divergence_bound())' 0
plant_bug no-change-of-voters 'half-outage Availability' \
    lumen-peer/src/reconfiguration/proposer.rs 'plan.changes.is_empty()' \
    'plan.changes.iter().all(|change| !change.history.is_founding())'
plant_bug complete-before-spread 'test holder_that_returns_after_a_recovery' \
    lumen-peer/src/voting/mod.rs 'state.ledger().unspread_ranges().to_vec()' 'Vec::new()'
plant_bug audit-without-quorum 'test audit_in_a_recovered_range' \
    lumen-peer/src/repair/delivery.rs 'it.is_recovery()' false

# When a range is withdrawn, when a replica is deleted, and when `leave` succeeds.
plant_bug withdrawal-without-holders 'range-shrink Availability|Convergence|Coverage' \
    lumen-peer/src/slice/resizing.rs 'snapshot.is_held_by_others(it)' true
plant_bug growth-during-deletion 'canceled-departure CatchUp.* of its slice' \
    lumen-peer/src/slice/manager.rs 'state.running_deletion_count > 0' false
file=lumen-peer/src/slice/handoff.rs
plant_bug deletion-after-growth 'canceled-departure CatchUp.* of its slice' \
    $file 'state.table.has_grown_since(version)' false
# A simulated job is canceled in the instant of the growth, which masks that rule, so both go.
plant_bug deletion-after-growth 'canceled-departure CatchUp.* of its slice' \
    lumen-peer/src/repair/driver.rs 'queue.is_running(*id)' true
plant_bug no-growth-check 'test confirmed_replica_is_not_deleted_once' \
    $file 'state.table.has_grown_since(version)' false
plant_bug deletion-before-stored-withdrawal 'test withdrawal_is_stored_before_its_records_are_deleted' \
    $file 'self.persist_state().await?' '()'
file=lumen-peer/src/repair/confirmations.rs
plant_bug declined-record-confirmed 'full-quotas Durability' $file '!declined_ids.contains(&entry.id)' true
plant_bug own-machine-confirms 'shared-machine-departure Leave' \
    $file '*machine_id == self.own_machine_id' false
plant_bug partial-holder-confirms 'staggered-outage Durability.* with complete holders on' \
    $file 'chunk.state >= self.min_state' true
file=lumen-peer/src/repair/delivery.rs
plant_bug leave-without-own-records 'departure Leave' \
    $file '!departure.is_handed_off(&entry.id)' 'departure.add_handed_off_ids(&[entry.id], u64::MAX); false'
plant_bug leave-by-counts 'test damage_to_a_handed_off_record' \
    lumen-peer/src/repair/leave.rs '!departure.is_handed_off(&entry.id)' false

# Retractions.
plant_bug no-erasure 'random-crash Retraction.* has not erased' \
    lumen-store/src/erasure.rs 'file_numbers.is_empty()' true
plant_bug retraction-by-any-key 'random-crash Retraction.* (by its author|foreign)' \
    lumen-core/src/retraction.rs 'self.author()' 'PublicKey([0; 32])'
plant_bug submission-not-matched 'random-crash Retraction.* (by its author|foreign)' \
    lumen-store/src/withdrawal.rs '!subjects.contains(&record.subject())' false
plant_bug withdrawn-record-accepted 'random-crash Retraction.* took withdrawn' \
    lumen-store/src/writes.rs 'retraction.is_none()' true
plant_bug retraction-needs-room 'test full_holders_accept_the_retractions' \
    lumen-store/src/writes.rs 'exempt_flags[index]' false
plant_bug stored-record-refused 'test batch_that_fills_the_disk' \
    lumen-peer/src/ingest.rs 'outcomes.contains(&Ok(true))' false
plant_bug restore-beside-records 'test retractions_are_restored_only' \
    lumen-peer/src/writes/restoration.rs '!page.records.is_empty()' false
plant_bug retraction-not-returned 'random-crash Retraction.* missed saved record' \
    lumen-peer/src/reads/server.rs 'reads.services.store.may_be_withdrawn(&id.prefix())' false
plant_bug hit-without-quorum 'test complete_holder_that_lags_returns_no_withdrawn_record' \
    lumen-peer/src/reads/record.rs 'record.retraction().is_none()' false
plant_bug vote-for-vanished-record 'test record_that_is_withdrawn_during_a_scan_is_replaced' \
    lumen-peer/src/reads/scan.rs 'AddressRange::new(it, 1)' 'AddressRange::new(it, 0)'
plant_bug known-target-refutes-nothing 'test listing_has_no_retraction_that_its_target_refutes' \
    lumen-peer/src/reads/listing_step.rs 'scan.add_records(scan.last_id, next.records)' '()'
plant_bug offer-trusts-retraction 'test handoff_delivers_a_record_that_refutes_its_retraction' \
    lumen-peer/src/replication/session/offers.rs 'selection.withdrawn.is_empty()' true
plant_bug restore-after-recovery 'test recovered_minority_without_records_restores_no_retraction' \
    lumen-peer/src/writes/restoration.rs 'has_recovery(&histories) || has_recovery(voting.get_ledger().histories())' false
plant_bug compaction-takes-whole-reserve 'test failed_compaction_leaves_the_reserve_for_withdrawals' \
    lumen-store/src/reserve.rs 'length.saturating_sub(kept_bytes)' length
plant_bug address-in-several-snapshots 'test record_that_is_withdrawn_between_two_scans' \
    lumen-peer/src/reads/listing_step.rs 'query.scope.first_id..=next.last_id' 'first_id..=next.last_id'
plant_bug step-ends-inside-address 'test address_that_exceeds_a_step_has_no_withdrawn_record' \
    lumen-peer/src/reads/listing_step.rs 'scan.last_id < get_last_id(first_address)' 'scan.last_id = scan.last_id.max(get_last_id(first_address)); false'

# Imports.
plant_bug import-withdraws-by-key 'test ownership_model' \
    lumen-import/src/comparison/published_rows.rs 'comparison.member_ids.contains(&id)' \
    'comparison.member_ids.contains(&id) || key.is_some_and(|it| comparison.keys.contains_key(&it))'
plant_bug import-trusts-old-adoptions 'test adopted_record_is_withdrawn_only' \
    lumen-import/src/datasets/mod.rs 'entry.dataset_tag == dataset.tag && entry.is_proven()' 'entry.dataset_tag == dataset.tag'
plant_bug import-compares-all-sources 'test ownership_model' \
    lumen-import/src/comparison/published_rows.rs 'comparison.sources.contains(&row.identity.source)' \
    'comparison.sources.contains(&row.identity.source) || comparison.settings.is_reused("source")'
plant_bug import-ignores-missing-rows 'test ownership_model' \
    lumen-import/src/comparison/questions.rs 'self.ask_about_unlocated_rows(plan)' 'None'
plant_bug import-ignores-listed-rows 'test ownership_model' \
    lumen-import/src/comparison/questions.rs 'self.ask_about_listed_rows(plan)' 'None'
plant_bug import-ignores-foreign-records 'test tests::ownership::record_' \
    lumen-import/src/comparison/questions.rs 'self.ask_about_foreign_records(plan)' 'None'
plant_bug import-withdraws-hidden-rows 'test reused_option_withdraws_no_row' \
    lumen-import/src/comparison/questions.rs 'self.ask_about_published_rows(plan)' 'None'
plant_bug import-drops-hidden-columns 'test hidden_column_leaves' \
    lumen-import/src/comparison/questions.rs 'self.ask_about_hidden_columns(plan)' 'None'
plant_bug import-withdraws-other-tables 'test replace_with_one_table_withdraws' \
    lumen-import/src/comparison/questions.rs 'self.ask_about_other_tables(plan)' 'None'
plant_bug import-adds-omitted-columns 'test second_computer_asks' \
    lumen-import/src/comparison/questions.rs 'self.ask_about_omitted_columns(plan)' 'None'

export CARGO_TARGET_DIR=$copy/target CARGO_PROFILE_RELEASE_LTO=off
packages=(--quiet --release --package lumen-sim --package lumen-peer --package lumen-import)
cargo build "${packages[@]}" --bins --tests &> output.txt || { cat output.txt >&2; exit 1; }

# Prints what detects the bug $1, and passes without it.
find_evidence() {
    local fault pattern command seed seeds=0..100
    read -r fault pattern <<< "${detectors[$1]}"
    if [[ $fault == test ]]; then
        command=(cargo test "${packages[@]}" --lib --test simulation --test store --test voters "$pattern")
        ! PLANTED_BUG=$1 "${command[@]}" &> output.txt && "${command[@]}" &> output.txt && echo "test $pattern"
    else
        command=(target/release/lumen-sim run --fault "$fault" --alone)
        [[ $pattern != Retraction* ]] || seeds=1000000000..1000000100
        PLANTED_BUG=$1 "${command[@]}" --fail-fast $seeds &> output.txt
        seed=$(awk -v pattern="$pattern" '/^seed/ { seed = $2 } /^  / && $0 ~ pattern { print seed; exit }' output.txt)
        [[ -n $seed ]] && "${command[@]}" "$seed" &> output.txt && echo "seed $seed of $fault"
    fi
}

(($# == 0)) || names=("$@")
exit_code=0
for name in "${names[@]}"; do
    if evidence=$(find_evidence "$name"); then
        echo "$name: caught by $evidence"
    else
        echo "$name: NOT caught by ${detectors[$name]}, or that also fails without the bug"
        exit_code=1
    fi
done
exit $exit_code
