//! Decides when a machine campaigns. No timing here affects the invariant of the protocol.
//!
//! Machines are ranked from the least busy to the busiest. One that needs a controller asks the best-ranked machine that
//! answers to become it. Without a request, each machine campaigns after a silence that grows with its rank.

use std::time::Duration;

use axum::Json;
use futures::future::join_all;
use tokio::time::Instant;

use super::messages::{Announcement, CONTROLLER_PATH};
use super::{compute_heartbeat_interval, compute_silence_timeout};
use crate::control::SupervisorExtractor;
use crate::{State, Supervisor};

const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The delay per rank, in heartbeat intervals, so that one machine wins before the next one tries.
const RANK_DELAY_FACTOR: f64 = 0.4;
/// The best-ranked machines that a machine without a controller asks.
const MAX_CANDIDATE_COUNT: usize = 8;
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the wait for an election. A machine that does not answer can delay it by the silence timeout.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(8);
/// After an election or an announcement, the controller's first request arrives within this time.
const CONTACT_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a starting machine that has a controller waits for its admission and the plan.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(5);

impl Supervisor {
    /// The index of the machine that leads, which may be this one.
    pub(super) fn get_leader(&self, state: &State) -> Option<usize> {
        let timeout = compute_silence_timeout(self.get_settings());
        let other = state.replica.controller.filter(|(_, time)| time.elapsed() < timeout);
        state.is_leading().then_some(self.get_settings().machine).or(other.map(|(machine, _)| machine))
    }

    /// The machines that rank before this one, from the best.
    fn list_better_machines(&self) -> Vec<usize> {
        let settings = self.get_settings();
        let machines = settings.placement.rank_machines(&settings.scenario).into_iter();
        machines.take_while(|machine| *machine != settings.machine).collect()
    }

    /// Never returns.
    pub(super) async fn check_timeouts_periodically(&self) {
        let settings = self.get_settings();
        let rank_delay = compute_heartbeat_interval(settings)
            .mul_f64(RANK_DELAY_FACTOR * self.list_better_machines().len() as f64);
        loop {
            tokio::time::sleep(TIMEOUT_CHECK_INTERVAL).await;
            let state = &mut *self.state.lock();
            if let Some(time) = state.links.campaign.as_ref().map(|campaign| campaign.unconfirmed_time) {
                if state.is_controller() && state.links.is_confirmed_since(time) {
                    state.replica.confirmation_time = Some(time);
                    state
                        .links
                        .campaign
                        .iter_mut()
                        .for_each(|campaign| campaign.unconfirmed_time = Instant::now());
                }
                state.links.fail_silent_links(settings);
                self.advance_campaign(state);
            } else if state.replica.election_timer_start.elapsed()
                > compute_silence_timeout(settings) + rank_delay
            {
                self.start_campaign(state, None);
            }
        }
    }

    /// Returns whether a machine leads at the end of the campaign.
    async fn run_campaign(&self, failed_controller: Option<usize>) -> bool {
        {
            let state = &mut *self.state.lock();
            if self.get_leader(state).is_none() {
                self.start_campaign(state, failed_controller);
            }
        }
        self.wait_for_state(ELECTION_TIMEOUT, |state| state.links.campaign.is_none() || state.is_leading())
            .await;
        self.get_leader(&self.state.lock()).is_some()
    }

    /// Sends an announcement to the controller, or to the best candidate. Returns whether a machine leads afterwards, or
    /// `None` if no better machine than this one has answered.
    async fn send_announcement(&self, failed_controller: Option<usize>) -> Option<bool> {
        let settings = self.get_settings();
        let get_url = |machine| self.addresses.get_control_url(machine) + CONTROLLER_PATH;
        let query_machine = async |machine: usize| {
            let request =
                self.http.get(get_url(machine)).bearer_auth(&settings.control_token).timeout(QUERY_TIMEOUT);
            let leader: Option<usize> =
                request.send().await.ok()?.error_for_status().ok()?.json().await.ok()?;
            Some((machine, leader))
        };
        let candidates = self.list_better_machines().into_iter().take(MAX_CANDIDATE_COUNT);
        let answers = Vec::from_iter(join_all(candidates.map(&query_machine)).await.into_iter().flatten());
        let is_usable =
            |leader: &usize| *leader < settings.placement.hosts.len() && Some(*leader) != failed_controller;
        let leader = answers.iter().find_map(|(_, leader)| leader.filter(is_usable));
        // The others support this machine at once if its previous supervisor was their controller.
        let target = leader
            .or(answers.first().map(|(machine, _)| *machine))
            .filter(|target| *target != settings.machine)?;
        let announcement = self.state.lock().create_announcement(settings.machine, failed_controller);
        let request =
            self.http.post(get_url(target)).bearer_auth(&settings.control_token).json(&announcement);
        request.timeout(ELECTION_TIMEOUT).send().await.ok()?.error_for_status().ok()?.json().await.ok()
    }

    /// Returns the leader, after an election if there is none. With `needs_statuses`, a machine that finds none has
    /// probed the others itself.
    pub(super) async fn find_leader(
        &self,
        failed_controller: Option<usize>,
        needs_statuses: bool,
    ) -> Option<usize> {
        let search = async {
            let has_leader = self.send_announcement(failed_controller).await;
            if has_leader == Some(true) {
                tokio::time::sleep(CONTACT_TIMEOUT).await;
            }
            // A campaign connects to every machine, so not all machines that start together may run one.
            let is_candidate = || self.list_better_machines().len() < MAX_CANDIDATE_COUNT;
            if needs_statuses || (has_leader.is_none() && is_candidate()) {
                self.run_campaign(failed_controller).await;
            }
            // Another candidate may have ended that campaign.
            if needs_statuses {
                tokio::time::sleep(CONTACT_TIMEOUT).await;
            }
        };
        let wait_for_leader = self.wait_for_state(Duration::MAX, |state| self.get_leader(state).is_some());
        tokio::select! { biased; _ = wait_for_leader => {}, () = search => {} }
        self.get_leader(&self.state.lock())
    }

    /// Call once at the start. Returns when the nodes may start, or when this machine finds no majority.
    /// With an `election_delay`, it returns at once, and this machine waits that much longer for a controller to contact it.
    pub(crate) async fn join_network(&self, election_delay: Option<Duration>) -> anyhow::Result<()> {
        if !self.has_other_machines() {
            self.start_campaign(&mut self.state.lock(), None);
            return Ok(());
        }
        {
            // The incarnation is durable before others hear it, so that a restart is not a replacement.
            let state = &mut *self.state.lock();
            self.store_history(state, state.history.clone())?;
            if let Some(delay) = election_delay {
                state.replica.election_timer_start += delay;
                return Ok(());
            }
        }
        if self.find_leader(None, false).await.is_some() {
            self.wait_for_state(ADMISSION_TIMEOUT, |state| {
                state.replica.get_confirmation_time().is_some() && state.replica.has_plan()
            })
            .await;
        }
        Ok(())
    }
}

pub(super) async fn name_controller(supervisor: SupervisorExtractor) -> Json<Option<usize>> {
    Json(supervisor.get_leader(&supervisor.state.lock()))
}

pub(super) async fn answer_announcement(
    supervisor: SupervisorExtractor,
    Json(announcement): Json<Announcement>,
) -> Json<bool> {
    {
        let state = &mut *supervisor.state.lock();
        state.links.note_announcement(announcement);
        state.replica.controller.take_if(|(machine, _)| Some(*machine) == announcement.failed_controller);
    }
    Json(supervisor.run_campaign(announcement.failed_controller).await)
}
