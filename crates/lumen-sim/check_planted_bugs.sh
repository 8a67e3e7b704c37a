#!/usr/bin/env bash
# Usage: check_planted_bugs.sh [BUG...]
#
# Fails unless the campaign detects each of five classic bugs and the removal of each safety rule of
# the repair queue. All are planted in one temporary copy of the source, each behind a value of
# $PLANTED_BUG. Without arguments, it also checks the rules of lumen-completeness.
set -euo pipefail

repository=$(cd "$(dirname "$0")/../.." && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cp -r "$repository"/{.cargo,Cargo.lock,Cargo.toml,crates} "$copy"
cd "$copy"

names=()
declare -A detectors

# Arguments: NAME 'FAULT PATTERN' FILE CORRECT_EXPRESSION FAULTY_EXPRESSION. One of the first 100
# seeds with only FAULT must have a violation that matches PATTERN.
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
    names+=("$name")
    detectors[$name]=$2
}

# Classic bugs.
plant_bug ack-before-fsync 'crash-in-disk-operation Durability.* is not fsynced' \
    lumen-store/src/writer.rs 'self.sync_data()?' '()'
plant_bug replicas-on-one-machine 'pair-destruction Durability.* are on 3 machines' \
    lumen-peer/src/writes/tally.rs 'other.machine_id == replica.machine_id' 'other.peer_id == replica.peer_id'
plant_bug deletion-before-handoff 'range-shrink Durability.* deleted record' \
    lumen-peer/src/repair/confirmations.rs 'machine_ids.len() >= self.required_count' 'true'
plant_bug no-signature-check 'random-crash Integrity.*(invalid_signature|forged)' \
    lumen-peer/src/ingest.rs 'verify_batch(records)' \
    'records.into_iter().map(|bytes| lumen_core::Record::decode(bytes)
        .map(|record| unsafe { std::mem::transmute::<_, VerifiedRecord>(record) })).collect()'
plant_bug not-found-while-syncing 'stale-group Integrity.* reported not_found' \
    lumen-peer/src/reads/record.rs 'reads.wait_for_first_neighborhood().await' \
    'reads.wait_for_first_neighborhood().await;
     if reads.slice.get_slice().get_state_at(id.address()) == Some(lumen_core::ChunkState::Syncing) {
         return Err(ReadError::NotFound);
     }'

# When a replica is deleted, and when `leave` succeeds.
file=lumen-peer/src/repair/confirmations.rs
plant_bug own-machine-confirms 'departure Leave|Durability' $file '*machine_id == self.own_machine_id' false
plant_bug partial-holder-confirms 'departure Leave|Durability' $file 'chunk.state >= self.min_state' true
plant_bug declined-record-confirmed 'full-quotas Durability' $file '!declined_ids.contains(&entry.id)' true
plant_bug deletion-after-growth 'range-shrink Durability' lumen-peer/src/slice/handoff.rs 'state.completeness.has_grown_since(version)' false
plant_bug leave-without-own-records 'departure Leave' lumen-peer/src/repair/delivery.rs \
    '!departure.is_handed_off(&entry.id)' 'departure.add_handed_off_ids(&[entry.id]); false'
plant_bug withdrawal-without-holders 'range-shrink Coverage' lumen-peer/src/slice/resizing.rs 'snapshot.is_held_by_others(held)' true
plant_bug withdrawal-before-upload 'long-partition Integrity' lumen-peer/src/slice/resizing.rs 'state.completeness.is_uploaded(range)' true

CARGO_PROFILE_RELEASE_LTO=off cargo build --quiet --release --package lumen-sim --target-dir target \
    2> output.txt || { cat output.txt >&2; exit 1; }
(($# == 0)) || names=("$@")
exit_code=0
for name in "${names[@]}"; do
    read -r fault pattern <<< "${detectors[$name]}"
    command=(target/release/lumen-sim run --fault "$fault" --alone)
    PLANTED_BUG=$name "${command[@]}" --fail-fast 0..100 &> output.txt || true
    seed=$(awk -v pattern="$pattern" '/^seed/ { seed = $2 } /^  / && $0 ~ pattern { print seed; exit }' output.txt)
    if [[ -z $seed ]]; then
        echo "$name: NOT caught"
        exit_code=1
    elif "${command[@]}" "$seed" > /dev/null; then
        echo "$name: caught by seed $seed of $fault"
    else
        echo "$name: seed $seed of $fault also fails without the bug"
        exit_code=1
    fi
done
(($# > 0)) || "$repository/crates/lumen-completeness/check_rules.sh" || exit_code=1
exit $exit_code
