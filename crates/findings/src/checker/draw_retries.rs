//! How the app resends a draw.
//!
//! `unsafe_draw_retry`: after an unknown outcome, the app sent the draw again without `allow_late`, or on another round.
//! It is suspected unless the app then got `round_due` for the same record, and saved the draw on a later round.
//!
//! `needless_allow_late`: the only attempt of a saved draw had `allow_late`. It is always suspected, since an earlier
//! attempt may have failed before it reached a gateway.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use wildgate_trace::{Delivery, Fingerprint, RecordSummary, SmolStr};

use super::RETRY_PERIOD_US;
use super::attempts::{AttemptTable, SavedWrite, Write, hash_purpose};
use super::context::{Context, GAP_BACKOFF_US};
use super::exchange::{End, Exchange};
use super::report::{Description, OpenFact, Report};
use crate::{Finding, FindingName};

/// Beyond this many, one finding stands for the suspected ones of a name on all further keys.
const MAX_BREACH_COUNT: usize = 1 << 13;

/// An attempt with a draw whose outcome the app does not know.
struct UnknownAttempt {
    exchange: Arc<Exchange>,
    hash: Fingerprint,
    end_us: u64,
    /// A resend without `allow_late` that got `round_due`.
    refused_resend: Option<Arc<Exchange>>,
}

struct Breach {
    open_fact: OpenFact,
    event: &'static str,
    /// The last has the draw at `index`.
    requests: Vec<Arc<Exchange>>,
    index: usize,
    /// The draw's position and height.
    location: Option<(u64, u64)>,
}

#[derive(Default)]
pub(super) struct DrawRetries {
    /// By `hash_purpose`.
    unknown_attempts: HashMap<Fingerprint, UnknownAttempt>,
    /// The first of each name on each record key, unless a later one is proven.
    breaches: BTreeMap<(FindingName, Option<SmolStr>), Breach>,
    /// The names with a suspected breach that `breaches` lacks.
    omitted_names: BTreeSet<FindingName>,
}

fn list_draws<'a>(
    exchange: &'a Exchange,
    context: &Context,
) -> impl Iterator<Item = (usize, &'a RecordSummary)> {
    let records = exchange.list_records().iter().enumerate();
    records.filter(|(_, record)| record.draw.is_some() && !context.settings.is_ignored_kind(&record.kind))
}

impl DrawRetries {
    fn add_breach(&mut self, name: FindingName, record: &RecordSummary, breach: Breach) {
        let id = (name, record.key.clone());
        if breach.open_fact.is_some()
            && self.breaches.len() >= MAX_BREACH_COUNT
            && !self.breaches.contains_key(&id)
        {
            self.omitted_names.insert(name);
        } else if self
            .breaches
            .get(&id)
            .is_none_or(|known| known.open_fact.is_some() && breach.open_fact.is_none())
        {
            self.breaches.insert(id, breach);
        }
    }

    pub fn end_attempt(&mut self, exchange: &Arc<Exchange>, end: &End, write: &Write, context: &Context) {
        for (index, record) in list_draws(exchange, context) {
            let purpose = hash_purpose(record);
            let is_known = write.is_confirmed || end.is_confirmation();
            let Some(first) = self.unknown_attempts.get_mut(&purpose) else {
                if end.is_outcome_unknown() && !is_known && end.response.delivery != Delivery::Unknown {
                    let (exchange, hash) = (exchange.clone(), record.hash);
                    self.unknown_attempts.insert(
                        purpose,
                        UnknownAttempt { exchange, hash, end_us: end.time_us, refused_resend: None },
                    );
                }
                continue;
            };
            let is_resend = first.hash == record.hash && exchange.arrival.latest_us >= first.end_us;
            let (is_refused, allows_late) =
                (end.has_code("round_due") && !end.is_outcome_unknown(), exchange.allows_late());
            let requests = vec![first.exchange.clone(), exchange.clone()];
            first.refused_resend =
                (is_resend && is_refused).then(|| exchange.clone()).or(first.refused_resend.take());
            if is_known || (is_refused && allows_late) {
                self.unknown_attempts.remove(&purpose);
            }
            if is_resend && !allows_late {
                let breach = Breach {
                    open_fact: Some("whether the app sets allow_late once such a resend gets round_due"),
                    event: "After an unknown outcome, the app resent a draw without allow_late",
                    requests,
                    index,
                    location: write
                        .receipt
                        .map(|receipt| (receipt.first_position.saturating_add(index as u64), receipt.height)),
                };
                self.add_breach(FindingName::UnsafeDrawRetry, record, breach);
            }
        }
    }

    pub fn add_saved_records(&mut self, saved: &SavedWrite, attempts: &AttemptTable, context: &Context) {
        let exchange = saved.exchange;
        for (index, record) in list_draws(exchange, context) {
            let location =
                Some((saved.receipt.first_position.saturating_add(index as u64), saved.receipt.height));
            if let Some(first) = self.unknown_attempts.get(&hash_purpose(record)) {
                if first.hash != record.hash {
                    let breach = Breach {
                        open_fact: first
                            .refused_resend
                            .is_none()
                            .then_some("whether its sender knew of the earlier attempt"),
                        event: "After an unknown outcome, the app saved the draw with another round or text",
                        requests: [&first.exchange]
                            .into_iter()
                            .chain(&first.refused_resend)
                            .chain([exchange])
                            .cloned()
                            .collect(),
                        index,
                        location,
                    };
                    self.add_breach(FindingName::UnsafeDrawRetry, record, breach);
                }
            } else if exchange.allows_late()
                && !saved.write.is_retried
                && attempts.find_first_attempts(saved, record).1.is_empty()
                && context
                    .list_gaps(exchange.time_us.saturating_sub(GAP_BACKOFF_US)..exchange.time_us)
                    .next()
                    .is_none()
            {
                let breach = Breach {
                    open_fact: Some("whether an earlier attempt failed before it reached a gateway"),
                    event: "The app sent the first attempt of a draw with allow_late",
                    requests: vec![exchange.clone()],
                    index,
                    location,
                };
                self.add_breach(FindingName::NeedlessAllowLate, record, breach);
            }
        }
    }

    pub fn expire_attempts(&mut self, now_us: u64) {
        self.unknown_attempts.retain(|_, attempt| now_us < attempt.end_us.saturating_add(RETRY_PERIOD_US));
    }

    pub fn report_findings(&self, report: &mut Report) {
        for name in &self.omitted_names {
            report.add_finding_on_all_keys((*name, Some("which keys those are")), |_| {
                Finding::new(
                    *name,
                    [],
                    format_args!(
                        "Further keys have this finding, beyond the {MAX_BREACH_COUNT} that are kept"
                    ),
                )
            });
        }
        for ((name, key), breach) in &self.breaches {
            let Some(last) = breach.requests.last() else { continue };
            report.add_finding((*name, breach.open_fact), key.as_deref(), |context| {
                let (record, fault) =
                    (&last.list_records()[breach.index], breach.requests[0].get_loss_fault());
                Description {
                    name: *name,
                    event: breach.event,
                    positions: Vec::from_iter(breach.location.map(|(position, _)| position)),
                    fault: fault.and_then(|id| context.describe_fault(id)),
                    subject: (last, Some(record)),
                    records: vec![(breach.location, record)],
                    other_requests: breach.requests.iter().map(Arc::as_ref).collect(),
                }
                .create_finding(context)
            });
        }
    }
}
