//! Audits an export. Each derived field in it is a claim, which is recomputed and compared.

use std::io::BufRead;

use anyhow::{Context, ensure};
use serde::Deserialize;
use wildgate_api::HeightSummary;
use wildgate_findings::LogInspector;
use wildgate_types::counts::format_batch_count;
use wildgate_types::{Block, Digest, FormatVersion, GENESIS_FORMAT_VERSION, Height};

use crate::chain::{ChainCounts, VerifiedChain, verify_genesis};
use crate::export::{
    CHECKPOINT_EXPORT_VERSION, ChainLine, LineReader, UNSIGNED_CHECKPOINT_EXPORT_VERSION,
    UPGRADED_EXPORT_VERSION, convert_to_json, parse_canonical_line,
};
use crate::export_checkpoint::{get_auditor, verify_checkpoint};
use crate::export_records::verify_records;
use crate::report::AuditError;
use crate::{AuditReport, Promise, Verdict};

const CHECKPOINT_VERSIONS: [u32; 2] = [UNSIGNED_CHECKPOINT_EXPORT_VERSION, CHECKPOINT_EXPORT_VERSION];

/// An export holds neither shards nor idempotency keys.
const PROMISES: [Promise; 6] = [
    Promise::Saved,
    Promise::Agreement,
    Promise::Beacon,
    Promise::Leaders,
    Promise::Integrity,
    Promise::Draws,
];

/// Audits the export in `input`. An export carries its own genesis, so it shows only that some network
/// saved its records; `expected_network_id` pins that network.
pub fn audit_export(input: impl BufRead, expected_network_id: Option<Digest>) -> anyhow::Result<AuditReport> {
    let mut reader = LineReader::new(input);
    let header = read_header(&mut reader)?;
    AuditReport::collect_verdicts(&PROMISES, |report| {
        let create_violation = |detail| AuditError::Violation(Promise::Saved, detail);
        let (version, network_id, genesis) = match parse_canonical_line(&header) {
            Ok(ChainLine::Header { format_version, network_id, genesis })
                if format_version == genesis.format_version
                    || (format_version == UPGRADED_EXPORT_VERSION
                        && genesis.format_version == FormatVersion::V1 as u32)
                    || CHECKPOINT_VERSIONS.contains(&format_version) =>
            {
                (format_version, network_id, genesis.into_owned())
            }
            result => return Err(create_violation(describe_unexpected(1, "the header", result.err()))),
        };
        report.network_id = genesis.compute_network_id();
        if let Some(expected) =
            expected_network_id.into_iter().chain([network_id]).find(|id| *id != report.network_id)
        {
            return Err(create_violation(format!(
                "the genesis has network id {}; expected {expected}",
                report.network_id
            )));
        }
        let committee = verify_genesis(genesis)?;
        reader.allows_forced_outcomes = committee.get_parameters().allow_forced_draws;
        let (mut checkpoint, mut signature) = (CHECKPOINT_VERSIONS.contains(&version).then(Vec::new), None);
        let proof = loop {
            let lacks_signature = version == CHECKPOINT_EXPORT_VERSION && signature.is_none();
            let expected = if lacks_signature { "the checkpoint's signature" } else { "the commit proof" };
            let select_content = |line| match (line, &mut checkpoint) {
                (ChainLine::Commit { proof }, _) if !lacks_signature => Some(Some(proof)),
                (ChainLine::Checkpoint { part }, Some(checkpoint)) if signature.is_none() => {
                    checkpoint.extend(part);
                    Some(None)
                }
                (ChainLine::CheckpointSignature { signature: value }, _) if lacks_signature => {
                    signature = Some(value);
                    Some(None)
                }
                _ => None,
            };
            if let Some(proof) = read_chain_line(&mut reader, Promise::Saved, expected, select_content)? {
                break proof;
            }
        };
        if let Some(checkpoint) = &checkpoint {
            verify_checkpoint(&committee, checkpoint, signature.as_ref())
                .map_err(|error| create_violation(format!("the checkpoint is invalid: {error:#}")))?;
        }
        let chain = VerifiedChain::new(&committee, checkpoint.as_deref(), ChainCounts::default())?;
        if signature.is_some() {
            report.notes.push(format!(
                "the export starts after height {}, from a checkpoint that writer {} has signed",
                chain.get_start_height(),
                get_auditor(&committee)
            ));
        }
        let read_block = |height| read_height(&mut reader, height);
        let chain = chain.verify_blocks(proof.as_deref(), read_block, check_summary)?;
        if checkpoint.is_none() && committee.get_format_version() == FormatVersion::V1 {
            let has_clock = !chain.get_ledger().follows_leader_time();
            let expected = if has_clock { UPGRADED_EXPORT_VERSION } else { FormatVersion::V1 as u32 };
            if version != expected {
                return Err(create_violation(format!(
                    "line 1 has format_version {version}; its batch headers require {expected}"
                )));
            }
        }
        reader.allows_forced_outcomes = false;
        chain.add_to_report(report, None);
        report.set_verdict(
            Promise::Agreement,
            Verdict::Passed,
            "heights and positions have no gaps".to_owned(),
        );
        let mut inspector = LogInspector::default();
        verify_records(&mut reader, &chain, &mut inspector)?
            .add_to_report(report, chain.get_committee().get_format_version());
        report.findings = inspector.list_findings();
        if let count @ 1.. = report.undecodable_batch_count {
            let detail = format!(
                "the export marks {} as undecodable, which only shards can confirm",
                format_batch_count(count)
            );
            report.set_verdict(Promise::Integrity, Verdict::Inconclusive, detail);
        }
        if version == UNSIGNED_CHECKPOINT_EXPORT_VERSION {
            let detail = format!(
                "the checkpoint at height {} has no signature, and decides the later beacon states, leaders and \
                 `late` flags; repeat `wildgate export` with this release",
                chain.get_start_height()
            );
            for promise in [Promise::Beacon, Promise::Leaders, Promise::Draws] {
                report.set_verdict(promise, Verdict::Inconclusive, detail.clone());
            }
        }
        Ok(())
    })
}

/// Returns the first line, once it shows that the input is an export of a known version.
fn read_header(reader: &mut LineReader<impl BufRead>) -> anyhow::Result<Vec<u8>> {
    #[derive(Deserialize)]
    #[serde(tag = "type", rename_all = "snake_case")]
    enum VersionLine {
        Header { format_version: u32 },
    }
    let mut line = Vec::new();
    reader.read_line(&mut line)?;
    let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line);
    let VersionLine::Header { format_version } =
        serde_json::from_slice(line).context("the first line is not the header of a Wildgate export")?;
    ensure!(
        FormatVersion::from_repr(format_version).is_some()
            || (UNSIGNED_CHECKPOINT_EXPORT_VERSION..=UPGRADED_EXPORT_VERSION).contains(&format_version),
        "the export's format_version is {format_version}; this release reads versions 1 to {GENESIS_FORMAT_VERSION} and {UNSIGNED_CHECKPOINT_EXPORT_VERSION} to {UPGRADED_EXPORT_VERSION}"
    );
    Ok(line.to_vec())
}

fn describe_unexpected(line_number: u64, expected: &str, error: Option<serde_json::Error>) -> String {
    let cause =
        error.map_or("holds something else".to_owned(), |error| format!("does not parse as it: {error}"));
    format!("{expected} is missing or altered: line {line_number} {cause}")
}

fn read_chain_line<Content>(
    reader: &mut LineReader<impl BufRead>,
    promise: Promise,
    expected: &str,
    select_content: impl FnOnce(ChainLine<'static>) -> Option<Content>,
) -> Result<Content, AuditError> {
    let mut line = Vec::new();
    if !reader.read_line(&mut line)? {
        return Err(AuditError::Violation(
            promise,
            format!("{expected} is missing: the export ends before it"),
        ));
    }
    let content = parse_canonical_line(&line).map_err(Some).and_then(|line| select_content(line).ok_or(None));
    content.map_err(|error| {
        AuditError::Violation(promise, describe_unexpected(reader.get_line_number(), expected, error))
    })
}

fn read_height(
    reader: &mut LineReader<impl BufRead>,
    height: Height,
) -> Result<(Block, HeightSummary), AuditError> {
    read_chain_line(reader, Promise::Agreement, &format!("height {height}"), |line| match line {
        ChainLine::Height { summary, block } if summary.height == height => {
            Some((block.into_owned(), summary))
        }
        _ => None,
    })
}

fn check_summary(_: &Block, expected: HeightSummary, actual: &HeightSummary) -> Result<(), AuditError> {
    if *actual == expected {
        return Ok(());
    }
    let (height, expected, actual) = (expected.height, convert_to_json(&expected), convert_to_json(actual));
    let mut fields = expected.as_object().into_iter().flat_map(|fields| fields.keys());
    let field = fields.find(|field| expected[field] != actual[field]).map_or("", String::as_str);
    let promise = match field {
        "beacon" => Promise::Beacon,
        "leader" | "leader_source" => Promise::Leaders,
        _ => Promise::Agreement,
    };
    let detail =
        format!("height {height}: summary.{field} is {}; the chain gives {}", actual[field], expected[field]);
    Err(AuditError::Violation(promise, detail))
}
