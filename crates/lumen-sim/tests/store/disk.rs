//! The fault model of the simulated disk, on which the other tests rely.

use std::collections::BTreeSet;

use lumen_sim::disk::{CrashKind, SimulatedDisk};

#[test]
fn power_loss_keeps_synced_data_and_tears_the_rest_by_seed() {
    let get_outcome = |seed| {
        let disk = SimulatedDisk::new(seed);
        let file = disk.mount().create_file("file").unwrap();
        file.write_all_at(&[1; 700], 0).unwrap();
        file.sync_data().unwrap();
        assert!(disk.clone_durable_image().read_files().is_empty());
        disk.mount().sync_directory().unwrap();
        file.write_all_at(&[2; 2000], 700).unwrap();
        disk.lose_power();
        let content = disk.read_files()["file"].clone();
        assert_eq!(content[..700], [1; 700]);
        content[700..].to_vec()
    };
    let outcomes: BTreeSet<_> = (0..100).map(get_outcome).collect();
    assert_eq!(outcomes, (0..100).map(get_outcome).collect());
    assert!(outcomes.contains(&vec![]) && outcomes.contains(&vec![2; 2000]));
    assert!(
        outcomes
            .iter()
            .any(|tail| tail.windows(2).any(|pair| pair == [0, 2]))
    );
}

#[test]
fn data_of_a_failed_sync_stays_cached_but_never_becomes_durable() {
    let disk = SimulatedDisk::new(0);
    let file = disk.mount().create_file("file").unwrap();
    disk.mount().sync_directory().unwrap();
    file.write_all_at(&[1; 10], 0).unwrap();
    disk.fail_syncs(0, 1);
    assert!(file.sync_data().is_err());
    file.sync_data().unwrap();
    disk.kill_process();
    assert_eq!(*disk.read_files()["file"], [1; 10]);
    assert_eq!(*disk.clone_durable_image().read_files()["file"], [0; 10]);
}

#[test]
fn handles_of_a_crashed_incarnation_change_nothing() {
    let disk = SimulatedDisk::new(0);
    let file_system = disk.mount();
    let (sender, receiver) = std::sync::mpsc::channel();
    disk.schedule_crash(1, CrashKind::ProcessKill, move || sender.send(()).unwrap());
    let file = file_system.create_file("file").unwrap();
    assert!(file_system.remove_file("file").is_err());
    assert_eq!(receiver.try_recv(), Ok(()));
    assert!(file.write_all_at(&[1], 0).is_err());
    assert!(disk.read_files()["file"].is_empty());
}
