//! The structure of the crate's source.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// By module name. A module's source includes that of its submodules.
fn read_sources() -> BTreeMap<String, String> {
    let entries = Path::new(env!("CARGO_MANIFEST_DIR")).join("src").read_dir().unwrap();
    let paths =
        entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file() && !path.ends_with("lib.rs"));
    let get_name = |path: &Path| path.file_stem().unwrap().to_string_lossy().into_owned();
    let read_module = |path: &Path| {
        let submodules =
            path.with_extension("").read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
        submodules.chain([path.to_owned()]).map(|path| std::fs::read_to_string(path).unwrap()).collect()
    };
    paths.map(|path| (get_name(&path), read_module(&path))).collect()
}

fn list_imports(source: &str) -> BTreeSet<&str> {
    source.split("crate::").skip(1).filter_map(|path| path.split("::").next()).collect()
}

#[test]
fn modules_form_no_cycle() {
    let sources = read_sources();
    let mut remaining: BTreeMap<_, _> =
        sources.iter().map(|(name, source)| (name.as_str(), list_imports(source))).collect();
    for (name, imports) in &remaining {
        assert!(imports.iter().all(|import| remaining.contains_key(import)), "{name} imports {imports:?}");
    }
    while let Some((&leaf, _)) =
        remaining.iter().find(|(_, imports)| imports.iter().all(|import| !remaining.contains_key(import)))
    {
        remaining.remove(leaf);
    }
    assert!(remaining.is_empty(), "these modules are in a cycle or import one: {remaining:?}");
}

#[test]
fn only_one_module_implements_the_replica() {
    let mut sources = read_sources();
    sources.retain(|_, source| source.contains("impl Replica {"));
    assert!(sources.keys().eq(["replica"]), "{:?}", sources.keys());
}
