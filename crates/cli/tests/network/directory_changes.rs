//! Data directories that are removed, renamed, copied, partly deleted, or left by an interrupted launch.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::process::Signal;
use tempfile::TempDir;
use wildgate_control::NetworkDescriptor;

use crate::harness::*;

const UP_SMALL: [&str; 4] = ["up", "--detach", "--validators", "4"];

fn list_checksums(network: &TestNetwork) -> String {
    network.run_script("find . -type d -print -o -exec cksum {} + | sort")
}

fn spawn_temporary_network(parent: &Path) -> Child {
    let mut command =
        create_command(&["up", "--temporary", "--exit-on-stdin-close", "--json", "--validators", "4"]);
    command
        .env("TMPDIR", parent)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
        .unwrap()
}

#[test]
fn removed_network_changes_no_file_of_a_restored_backup() {
    let (network, backup) = (TestNetwork::start(&UP_SMALL[2..]), TempDir::new().unwrap());
    let backup = backup.path().display();
    network.run_script(&format!(r#""$0" down && cp -a . '{backup}'"#));
    for removal in [r#"rm -r "$PWD""#, "rm -r ./*"] {
        network.run_successfully(&UP_SMALL);
        network.submit_bet("after-the-backup");
        let pids = network.read_descriptor().list_pids();
        // The supervisor then notices the removal only after the restore.
        stop_process(pids[0]);
        network.run_script(&format!(r#"{removal} && cp -a '{backup}/.' "$WILDGATE_DATA_DIR""#));
        let checksums = list_checksums(&network);
        send_signal(pids[0], Signal::CONT);
        wait_for_exit(&pids);
        assert_eq!(list_checksums(&network), checksums, "{removal}");
    }
}

#[test]
fn renamed_network_wipes_and_writes_only_its_own_files() {
    let (successor, renamed) = (TestNetwork::start(&UP_SMALL[2..]), TestNetwork::with_permit(None));
    fs::rename(successor.get_data_dir(), renamed.get_data_dir()).unwrap();
    successor.run_successfully(&UP_SMALL);
    successor.run_successfully(&["down"]);
    let checksums = list_checksums(&successor);
    // A draw makes the operators write.
    renamed.run_successfully(&["draw", "--min", "1", "--max", "6"]);
    renamed.run_successfully(&["fault", "crash", "--validators", "0", "--disk", "wipe"]);
    renamed.run_script(r#""$0" heal && "$0" status --wait 60s && "$0" down && "$0" audit"#);
    assert_eq!(list_checksums(&successor), checksums);
}

#[test]
fn down_and_up_wait_for_a_network_without_its_lock_files() {
    let network = TestNetwork::start(&UP_SMALL[2..]);
    for names in ["supervisor.lock", "supervisor.pid", "supervisor.lock supervisor.pid"] {
        let pids = network.read_descriptor().list_pids();
        network.run_script(&format!(r#"rm {names} && "$0" down"#));
        assert!(pids[1..].iter().all(|pid| read_process_state(*pid).is_none()), "without {names}");
        network.run_successfully(&UP_SMALL);
    }
    let supervisor_pid = network.read_descriptor().supervisor_pid.unwrap();
    stop_process(supervisor_pid);
    network.run_script("rm -r ./*");
    let output = network.run_command(&UP_SMALL);
    send_signal(supervisor_pid, Signal::CONT);
    expect_failure(output, "already running");
}

#[test]
fn down_on_a_copy_of_links_leaves_the_original_running() {
    let network = TestNetwork::start(&UP_SMALL[2..]);
    for option in ["--link", "--symbolic-link"] {
        let source = network.get_data_dir().display();
        TestNetwork::with_permit(None).run_script(&format!(r#"cp -a {option} '{source}'/* . && "$0" down"#));
        network.run_successfully(&["status"]);
    }
}

#[test]
fn partly_deleted_or_unreadable_network_is_not_replaced() {
    let damages = [
        ("rm -r validators history.json network.json", "4 validators have no data"),
        ("rm -r validators gateways operators history.json", "4 validators have no data"),
        (
            "rm -r history.json network.json gateways operators; mv validators kept; ln -s validators validators",
            "cannot read",
        ),
    ];
    let variants = damages.into_iter().flat_map(|(damage, error_with_copies)| {
        [(damage.to_owned(), error_with_copies), (format!("{damage}; rm -r file-copies"), "cannot read")]
    });
    for (damage, expected_error) in variants {
        let network = TestNetwork::start(&UP_SMALL[2..]);
        network.submit_bet("first");
        network.run_script(&format!(r#""$0" down; {damage}"#));
        let read_genesis = || network.run_script("cat genesis.json");
        let genesis = read_genesis();
        expect_failure(network.run_command(&UP_SMALL), expected_error);
        assert_eq!(read_genesis(), genesis, "{damage}");
    }
}

#[test]
fn launch_keeps_the_user_files_among_those_of_an_interrupted_one() {
    let (network, listener) = (TestNetwork::new(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let port = listener.local_addr().unwrap().port().to_string();
    expect_failure(network.run_command(&[&UP_SMALL[..], &["--port", &port]].concat()), "cannot listen");
    network.run_script("mkdir -p operators logs/observations; touch operators/notes logs/observations/notes");
    network.run_successfully(&UP_SMALL);
    network.run_script("ls operators/notes logs/observations/notes");
}

#[test]
fn failed_resume_leaves_a_stopped_network_that_can_be_audited() {
    let network = TestNetwork::start(&UP_SMALL[2..]);
    network.submit_bet("first");
    network.run_successfully(&["down"]);
    // This makes each write of the file fail, as a full disk does.
    let partial_path = network.get_data_dir().canonicalize().unwrap().join("network.json.wildgate-partial");
    fs::create_dir(&partial_path).unwrap();
    let descriptor = network.read_descriptor();
    expect_failure(network.run_command(&UP_SMALL), partial_path.with_extension("").to_str().unwrap());
    assert!(!network.get_data_dir().join("network.json").exists());
    assert_eq!(network.read_descriptor(), descriptor);
    expect_failure(network.run_command(&["status"]), "not running");
    network.run_successfully(&["audit"]);
}

#[test]
fn copy_that_was_killed_or_failed_is_repeated() {
    let source = TestNetwork::start(&UP_SMALL[2..]);
    let receipt = source.submit_bet("first");
    source.run_successfully(&["down"]);
    let up_from = format!(r#""$0" up --detach --from '{}'"#, source.get_data_dir().display());
    // SIGXFSZ kills the process that copies, unless it is ignored.
    for action in ["-", "''"] {
        let copy = TestNetwork::with_permit(None);
        copy.run_script("mkdir keys; touch keys/deploy.pem");
        copy.run_script(&format!("trap {action} XFSZ; ulimit -c 0; ulimit -f 4; ! {up_from}"));
        copy.run_script(&format!("{up_from}; ls keys/deploy.pem"));
        assert_eq!(copy.submit_bet("first"), receipt);
    }
}

#[test]
fn other_users_can_change_or_lock_nothing_under_any_umask() {
    let network = TestNetwork::new();
    network.run_script(
        r#"cd /; rmdir "$WILDGATE_DATA_DIR"; umask 0; "$0" up --detach --validators 4; "$0" down"#,
    );
    assert_eq!(network.run_script("find . ! -perm /077 -prune -o -perm /022 -print"), "");
    assert_eq!(network.run_script("find ./* -maxdepth 0 -perm /077"), "./logs\n");
    network.run_script(
        r#"touch other; ln other network.json.wildgate-partial; "$0" up --detach; test ! -s other"#,
    );
}

#[test]
fn copy_of_a_temporary_directory_is_never_removed() {
    let (network, parent) = (TestNetwork::new(), TempDir::new().unwrap());
    let mut up = spawn_temporary_network(parent.path());
    let line = BufReader::new(up.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let path = serde_json::from_str::<NetworkDescriptor>(&line).unwrap().data_dir.unwrap();
    assert_eq!(fs::metadata(&path).unwrap().mode() & 0o777, 0o700);
    // The copy has even the name of the original.
    fs::rename(&path, network.get_data_dir()).unwrap();
    expect_success(Command::new("cp").arg("-a").args([network.get_data_dir(), &path]).output().unwrap());
    assert!(up.wait().unwrap().success());
    let mut next_launch = create_command(&["run", "--validators", "4", "--", "true"]);
    expect_success(next_launch.env("TMPDIR", parent.path()).output().unwrap());
    assert!(path.join("validators/0/chain.log").exists());
}

#[test]
fn launch_that_is_cancelled_while_it_writes_leaves_no_temporary_directory() {
    let (_permit, parent) = (acquire_permit(), TempDir::new().unwrap());
    let list_entries = || fs::read_dir(&parent).unwrap().map(|entry| entry.unwrap().path());
    for signal in [Signal::TERM, Signal::KILL].repeat(10) {
        let mut up = spawn_temporary_network(parent.path());
        while !list_entries().any(|path| path.join("settings.json").exists()) {
            assert_eq!(up.try_wait().unwrap(), None);
        }
        send_signal(up.id(), signal);
        up.wait().unwrap();
        wait_until("the directory is removed", || list_entries().count() == 0);
    }
}

#[test]
fn copy_takes_the_epoch_length_from_the_stored_genesis() {
    let source = TestNetwork::start_scenario("validators = 4\nepoch_length = 9");
    // As if 9 had been the default of the release that created it.
    source.run_script(r#""$0" down; sed -i 's/"epoch_length": 9/"epoch_length": null/' settings.json"#);
    let launch_copy = |scenario: &str| {
        let (copy, path) = (TestNetwork::with_permit(None), source.get_data_dir().join("scenario.toml"));
        fs::write(&path, scenario).unwrap();
        let mut command = copy.create_command(&["up", "--detach", "--scenario", path.to_str().unwrap()]);
        command.arg("--from").arg(source.get_data_dir()).output().unwrap()
    };
    expect_failure(launch_copy("epoch_length = 8"), "epoch_length = 8");
    expect_success(launch_copy("epoch_length = 9"));
}

#[test]
fn snapshot_with_the_same_inode_number_is_a_copy() {
    let network = TestNetwork::start(&UP_SMALL[2..]);
    // What a snapshot has in its `network.json`: its own inode number, with the original's device and path.
    let (directory_device, data_dir) = (Some("0".into()), Some("/original".into()));
    let original = NetworkDescriptor { directory_device, data_dir, ..network.read_descriptor() };
    let write_descriptor = |descriptor: &NetworkDescriptor| {
        fs::write(network.get_data_dir().join("network.json"), serde_json::to_vec(descriptor).unwrap())
            .unwrap();
    };
    write_descriptor(&original);
    expect_failure(network.run_command(&["status"]), "it is a copy");
    let resume_network = |descriptor: &NetworkDescriptor| {
        network.run_successfully(&["down"]);
        write_descriptor(descriptor);
        network.run_successfully(&UP_SMALL);
        network.read_descriptor().instance_id
    };
    // A reboot can change the device number alone.
    let rebooted = NetworkDescriptor { data_dir: Some(network.get_data_dir().into()), ..original.clone() };
    assert_eq!(resume_network(&rebooted), original.instance_id);
    assert_ne!(resume_network(&original), original.instance_id);
}

#[test]
fn hard_linked_copy_changes_no_data_of_the_original() {
    let (original, copy) = (TestNetwork::start(&UP_SMALL[2..]), TestNetwork::with_permit(None));
    let target = copy.get_data_dir().display();
    original.run_script(&format!(r#""$0" down; cp -al . '{target}'; rm supervisor.lock"#));
    let checksums = list_checksums(&original);
    copy.run_successfully(&UP_SMALL);
    copy.submit_bet("of-the-copy");
    assert_eq!(list_checksums(&original), checksums);
}
