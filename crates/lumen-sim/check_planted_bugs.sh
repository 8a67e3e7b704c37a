#!/usr/bin/env bash
# Plants one bug at a time in a temporary copy of the source, and fails unless the history checker
# reports it. The checkout is not modified.
set -euo pipefail

repository=$(cd "$(dirname "$0")/../.." && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cp -r "$repository"/{.cargo,Cargo.lock,Cargo.toml,crates} "$copy"
cd "$copy"
export CARGO_TARGET_DIR=$copy/target CARGO_PROFILE_DEV_DEBUG=false

# A crash in disk operations, destroyed machine pairs, a stale group, and a range that all holders leave.
# The last has its first 5 seeds, because 3 in 10 of them expose no unconfirmed deletion.
seeds=(0 2 6 11 92 173 254 335)

run_seeds() {
    cargo build --quiet --package lumen-sim || exit
    target/debug/lumen-sim run "${seeds[@]}" > output.txt
}

check_bug() {
    local name=$1 file=crates/$2 correct_code=$3 faulty_code=$4 expected_violation=$5
    local original
    original=$(< "$file")
    if [[ $original != *"$correct_code"* ]]; then
        echo "$name: $file no longer contains: $correct_code" >&2
        exit 1
    fi
    printf '%s\n' "${original/"$correct_code"/"$faulty_code"}" > "$file"
    if run_seeds || ! grep --quiet -E "$expected_violation" output.txt; then
        echo "$name: NOT caught" >&2
        cat output.txt >&2
        exit 1
    fi
    echo "$name: caught; $(grep 'seeds passed' output.txt)"
    grep --max-count=1 -E "$expected_violation" output.txt
    printf '%s\n' "$original" > "$file"
}

run_seeds || { cat output.txt >&2; exit 1; }
echo "no bug: $(grep 'seeds passed' output.txt)"

check_bug "acknowledgement before fsync" lumen-store/src/writer.rs \
    $'self.sync_data()?;\n        Ok(end_offset)' 'Ok(end_offset)' \
    'Durability.* is not fsynced'
check_bug "two replicas on one machine" lumen-peer/src/writes/tally.rs \
    'other.machine_id == replica.machine_id' 'other.peer_id == replica.peer_id' \
    'Durability.* are on 3 machines'
check_bug "deletion before handoff" lumen-peer/src/slice/handoff.rs \
    'machines.len() >= HANDOFF_MACHINE_COUNT' 'machines.len() <= HANDOFF_MACHINE_COUNT' \
    'Durability.* deleted record'
check_bug "skipped signature check" lumen-peer/src/ingest.rs \
    'return verify_batch(records);' \
    'let skip_check = |record| unsafe { std::mem::transmute::<lumen_core::Record, VerifiedRecord>(record) };
     return records.into_iter().map(|bytes| lumen_core::Record::decode(bytes).map(skip_check)).collect();' \
    'Integrity.*(invalid_signature|forged)'
check_bug "not_found from a syncing peer" lumen-peer/src/reads/record.rs \
    'wait_for_first_neighborhood(node).await;' \
    'wait_for_first_neighborhood(node).await;
     if node.slice.get_slice().get_state_at(id.address()) == Some(lumen_core::ChunkState::Syncing) {
         return Err(ReadError::NotFound);
     }' \
    'Integrity.* reported not_found'
