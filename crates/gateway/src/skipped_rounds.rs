//! Gets from the operators the past beacon rounds that the chain has skipped, such as those of a downtime.
//!
//! A drand client expects every round up to the latest one. Reading such a round does not commit it.

use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use wildgate_beacon::DrandRound;
use wildgate_directives::NodeAddresses;
use wildgate_types::{BlsSignature, Committee, Round};

/// Each fetch costs every operator a signature and a pairing check.
const MAX_CONCURRENT_FETCH_COUNT: usize = 4;

pub(crate) struct SkippedRounds {
    committee: Arc<Committee>,
    operator_addresses: Vec<String>,
    http: reqwest::Client,
    /// Runs the pairing checks.
    runtime: Handle,
    permits: Semaphore,
}

impl SkippedRounds {
    pub fn new(
        committee: Arc<Committee>,
        operators: &[NodeAddresses],
        runtime: Handle,
    ) -> reqwest::Result<Self> {
        Ok(Self {
            committee,
            operator_addresses: operators.iter().map(|operator| operator.http.clone()).collect(),
            http: crate::build_http_client().build()?,
            runtime,
            permits: Semaphore::new(MAX_CONCURRENT_FETCH_COUNT),
        })
    }

    /// The first valid answer of an operator. Dropping the future cancels the requests.
    pub async fn fetch_signature(self: &Arc<Self>, round: Round) -> Option<BlsSignature> {
        let rounds = self.clone();
        let (task, signature) = async move { rounds.ask_operators(round).await }.remote_handle();
        self.runtime.spawn(task);
        signature.await
    }

    async fn ask_operators(&self, round: Round) -> Option<BlsSignature> {
        let _permit = self.permits.acquire().await;
        let mut answers: FuturesUnordered<_> =
            self.operator_addresses.iter().map(|address| self.ask_operator(address, round)).collect();
        while let Some(answer) = answers.next().await {
            if let Ok(DrandRound { signature, .. }) = answer
                && self.committee.get_scheme().verify_beacon_round(round, &signature)
            {
                return Some(signature);
            }
        }
        None
    }

    async fn ask_operator(&self, address: &str, round: Round) -> reqwest::Result<DrandRound> {
        self.http.get(format!("http://{address}/public/{round}")).send().await?.json().await
    }
}
