//! The load simulation, through its command.

use std::process::Command;

/// Returns the median write latency in seconds. Panics if the checker reports a violation.
fn measure_write_latency(job_count: usize) -> f64 {
    let arguments = format!(
        "load --peers 24 --machines 12 --join-seconds 5 --idle-seconds 20 --load-seconds 30 \
        --partition-seconds 20 --returns 2 --jobs {job_count}"
    );
    let output = Command::new(env!("CARGO_BIN_EXE_lumen-sim"))
        .args(arguments.split(' '))
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    let (_, summary) = text.split_once("# load writes:").unwrap();
    let mut words = summary.split(' ').skip_while(|word| *word != "p50");
    words.nth(1).unwrap().parse().unwrap()
}

#[test]
fn sharding_passes_the_checker_and_adds_no_latency() {
    let [single, sharded] = [1, 2].map(measure_write_latency);
    assert!(
        single >= 0.08 && (sharded - single).abs() < 0.015,
        "{single} s on one thread, {sharded} s on two"
    );
}
