//! Refuses a machine's original directory if the other machines have continued from their backups without it.
//!
//! Its certificates would show their validators votes that they have lost, after which those abstain for good. A copy makes
//! this check within `restored_machine`. Here each start makes one attempt, for which each queried machine opens only one log.

use anyhow::{Result, ensure};
use futures::future::join_all;
use serde::Deserialize;
use wildgate_snapshot::read_first_log_commit;
use wildgate_types::{Digest, Height};

use crate::Supervisor;
use crate::restored_machine::{REQUEST_TIMEOUT, count_validators};

pub(crate) const COMMIT_PATH: &str = "/v1/machine/commit";
/// Without a limit, a resume of all machines would open a quadratic number of logs.
const MAX_QUERIED_MACHINE_COUNT: usize = 16;

#[derive(Deserialize)]
pub(crate) struct CommitQuery {
    max_height: u64,
}

/// Spaces them evenly after `own_machine`, which balances the queries, and reaches beyond a failed rack.
fn select_machines(mut machines: Vec<usize>, own_machine: usize) -> Vec<usize> {
    machines.retain(|machine| *machine != own_machine);
    machines.sort_by_key(|machine| (*machine < own_machine, *machine));
    let count = machines.len().min(MAX_QUERIED_MACHINE_COUNT);
    (0..count).map(|index| machines[index * machines.len() / count]).collect()
}

impl Supervisor {
    /// `None` also if the log is unreadable, which its validator handles.
    async fn read_commit(&self, max_height: Height) -> Option<(Height, Digest)> {
        let (data_dir, scenario) = (self.environment.data_dir.clone(), self.get_settings().scenario.clone());
        let task =
            tokio::task::spawn_blocking(move || read_first_log_commit(&data_dir, &scenario, max_height));
        task.await.ok()?.ok()?
    }

    /// A copy that has yet to make its own comparison answers `None`, so that it exits instead of the original.
    pub(crate) async fn answer_commit_query(&self, query: CommitQuery) -> Option<(Height, Digest)> {
        if self.state.lock().history.awaits_confirmations {
            return None;
        }
        self.read_commit(Height(query.max_height)).await
    }

    async fn fetch_commit(&self, machine: usize, max_height: Height) -> Option<(Height, Digest)> {
        let url =
            format!("{}{COMMIT_PATH}?max_height={}", self.addresses.get_control_url(machine), max_height.0);
        let request = self.http.get(url).bearer_auth(&self.get_settings().control_token);
        request.timeout(REQUEST_TIMEOUT).send().await.ok()?.error_for_status().ok()?.json().await.ok()?
    }

    async fn compare_commits(&self) -> Result<()> {
        let Some(last_commit) = self.read_commit(Height(u64::MAX)).await else { return Ok(()) };
        let settings = self.get_settings();
        let has_validators = |machine: &usize| count_validators(settings, *machine) > 0;
        let candidates = (0..settings.placement.hosts.len()).filter(has_validators).collect();
        let machines = select_machines(candidates, settings.machine);
        let commits =
            join_all(machines.iter().map(|machine| self.fetch_commit(*machine, last_commit.0))).await;
        for (machine, commit) in machines.into_iter().zip(commits) {
            let Some((height, hash)) = commit.filter(|commit| *commit != last_commit) else { continue };
            let own_commit = self.read_commit(height).await;
            ensure!(
                own_commit.is_none_or(|(own_height, own_hash)| own_height != height || own_hash == hash),
                "this directory has another history than machine {}, with another block at height {height}, so one of the \
                 two has missed a restore of the network; stop that one, and replace it with a fresh one",
                settings.placement.hosts[machine]
            );
        }
        Ok(())
    }

    /// Fails if a machine that answers has committed another block than this one. No node starts before it returns.
    pub(crate) async fn check_original_history(&self) -> Result<()> {
        if self.state.lock().comparison.awaits_commits {
            self.compare_commits().await?;
            self.state.lock().comparison.awaits_commits = false;
            self.environment.status_changed.notify_one();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_machine_sends_and_receives_a_bounded_number_of_queries() {
        for (machine_count, expected_count) in [(1, 0), (2, 1), (4, 3), (17, 16), (18, 16), (1_000, 16)] {
            let mut query_counts = vec![0; machine_count];
            for own_machine in 0..machine_count {
                let machines =
                    BTreeSet::from_iter(select_machines((0..machine_count).collect(), own_machine));
                assert!(machines.len() == expected_count && !machines.contains(&own_machine), "{machines:?}");
                machines.into_iter().for_each(|machine| query_counts[machine] += 1);
            }
            assert_eq!(query_counts, vec![expected_count; machine_count]);
        }
    }
}
