//! An app that uses the SDK must not compile a node.

use std::process::Command;

const FORBIDDEN_PACKAGES: [&str; 9] = [
    "axum",
    "wildgate-consensus",
    "wildgate-gateway",
    "wildgate-http",
    "wildgate-server",
    "wildgate-storage",
    "wildgate-supervisor",
    "wildgate-transport",
    "wildgate-validator",
];

#[test]
fn sdk_depends_on_no_consensus_storage_supervisor_or_server_crate() {
    let arguments =
        ["tree", "--frozen", "--package", "wildgate-sdk", "--edges", "no-dev", "--prefix", "none"];
    let output = Command::new(env!("CARGO")).args(arguments).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let tree = String::from_utf8(output.stdout).unwrap();
    let packages: Vec<_> = tree.lines().filter_map(|line| line.split(' ').next()).collect();
    assert!(packages.contains(&"wildgate-api"), "{tree}");
    for package in FORBIDDEN_PACKAGES {
        assert!(!packages.contains(&package), "{package} is a dependency of the SDK");
    }
}
