//! Tells the operators which rounds a `withhold_round`, `delay_receipt` or `leak_round` fault has selected.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use wildgate_api::CONTROL_TOKEN_HEADER;
use wildgate_directives::{DrawCommit, FaultId, ProvisionalSelection, ROUND_SELECTION_PATH, RoundSelection};
use wildgate_node::NodeConfig;
use wildgate_types::Round;

use super::selection::Selection;

/// The draw waits for the answers, so an operator on a lost machine must not hold it up for long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) type SelectedRounds = (FaultId, BTreeSet<Round>);

pub(crate) struct OperatorClient {
    http: reqwest::Client,
    urls: Vec<String>,
    write_token: Option<String>,
    control_token: String,
}

impl OperatorClient {
    pub fn new(config: &NodeConfig) -> reqwest::Result<Self> {
        let operators = config.addresses.operators.iter();
        Ok(Self {
            http: crate::build_http_client().timeout(REQUEST_TIMEOUT).build()?,
            urls: operators
                .map(|operator| format!("http://{}{ROUND_SELECTION_PATH}", operator.http))
                .collect(),
            write_token: config.http_access.write_token.clone(),
            control_token: config.http_access.control_token.clone().unwrap_or_default(),
        })
    }

    pub(super) async fn send_selection(&self, selection: &Selection, commit: Option<DrawCommit>) {
        self.send_rounds((selection.fault_id, selection.rounds.clone()), commit).await
    }

    pub(super) async fn send_provisional_selection(
        &self,
        selection: &Selection,
        provisional: ProvisionalSelection,
    ) {
        let (fault_id, rounds) = (selection.fault_id, selection.rounds.clone());
        self.send_body(RoundSelection { fault_id, rounds, commit: None, provisional: Some(provisional) })
            .await
    }

    /// Returns once every operator applies the fault to the rounds, or has failed to answer.
    pub async fn send_rounds(&self, (fault_id, rounds): SelectedRounds, commit: Option<DrawCommit>) {
        self.send_body(RoundSelection { fault_id, rounds, commit, provisional: None }).await
    }

    async fn send_body(&self, body: RoundSelection) {
        if body.rounds.is_empty() {
            return;
        }
        let send_request = async |url: &String| {
            let mut request = self.http.post(url).header(CONTROL_TOKEN_HEADER, &self.control_token);
            if let Some(token) = &self.write_token {
                request = request.bearer_auth(token);
            }
            if let Err(error) = request.json(&body).send().await.and_then(reqwest::Response::error_for_status)
            {
                tracing::warn!(fault_id = body.fault_id, %error, "an operator did not take the selected rounds");
            }
        };
        join_all(self.urls.iter().map(send_request)).await;
    }
}
