//! Gathers the input of the report of `wildgate run`.

use std::ffi::OsString;

use anyhow::Result;
use wildgate_audit::AuditReport;
use wildgate_control::{NetworkOptions, NetworkState, NodeState, Timeline};
use wildgate_report::{Check, CheckKind, LateDraw, RunInput, RunReport, Verdict};

pub struct FinishedRun<'a> {
    pub options: &'a NetworkOptions,
    pub command: &'a [OsString],
    pub command_exit_code: u8,
    pub state: &'a NetworkState,
    pub timeline: &'a Timeline,
    pub audit: &'a Result<AuditReport>,
}

/// Leaves out the port and the directories, which do not affect the run and may be in use.
fn format_repeat_command(run: &FinishedRun) -> Result<String> {
    let NetworkOptions { scenario, validators, hostile, .. } = run.options;
    let options = [
        ("--scenario", scenario.clone()),
        ("--validators", validators.map(|count| count.to_string())),
        ("--hostile", hostile.map(|count| count.to_string())),
        ("--seed", Some(run.state.seed.to_string())),
    ];
    let mut words = vec!["wildgate".to_owned(), "run".to_owned()];
    words.extend(options.into_iter().filter_map(|(name, value)| Some([name.to_owned(), value?])).flatten());
    words.push("--".to_owned());
    words.extend(run.command.iter().map(|word| word.to_string_lossy().into_owned()));
    Ok(shlex::try_join(words.iter().map(String::as_str))?)
}

fn list_promise_checks(audit: &Result<AuditReport>) -> Vec<Check> {
    let create_check =
        |name: String, verdict, detail: String| Check::new(CheckKind::Promise, name, verdict, detail);
    let convert_result = |result: &wildgate_audit::PromiseResult| {
        let verdict = match result.verdict {
            wildgate_audit::Verdict::Passed => Verdict::Passed,
            wildgate_audit::Verdict::Inconclusive => Verdict::Inconclusive,
            wildgate_audit::Verdict::Failed => Verdict::Failed,
        };
        create_check(result.promise.to_string(), verdict, result.detail.clone())
    };
    match audit {
        Ok(audit) => audit.promises.iter().map(convert_result).collect(),
        Err(error) => vec![create_check("audit".to_owned(), Verdict::Inconclusive, format!("{error:#}"))],
    }
}

/// The tests ran without a node that the scenario specifies, so their result is not about that scenario.
fn list_process_checks(state: &NetworkState) -> Vec<Check> {
    let check_node = |node: &NodeState| {
        let detail = format!("exited without a fault: {}", node.failure.as_ref()?);
        Some(Check::new(
            CheckKind::Process,
            format!("{} {}", node.role, node.index),
            Verdict::Inconclusive,
            detail,
        ))
    };
    state.list_nodes().filter_map(check_node).collect()
}

pub fn create_report(run: &FinishedRun) -> Result<RunReport> {
    let draws = run.audit.as_ref().map(|audit| audit.draws.clone()).unwrap_or_default();
    let late_draws =
        draws.late.iter().map(|draw| LateDraw { position: draw.position.0, round: draw.round.0 });
    Ok(RunReport::new(
        run.state,
        RunInput {
            repeat_command: format_repeat_command(run)?,
            command_exit_code: run.command_exit_code.into(),
            timeline: run.timeline.clone(),
            checks: [list_promise_checks(run.audit), list_process_checks(run.state)].concat(),
            log_record_count: run.audit.as_ref().map_or(0, |audit| audit.record_count),
            late_draw_count: draws.late_count,
            late_draws: late_draws.collect(),
            ..Default::default()
        },
    ))
}
