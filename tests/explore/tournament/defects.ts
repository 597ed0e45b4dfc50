/** The tournament service's model-written defects. The variable `APP_DEFECT` enables one. */
export const DEFECTS = {
  retry_without_key: "An entry's SDK call times out after 4 s, and is repeated with a new generated key.",
  race_rejects_entry: "An entry that takes over 5 s is reported as rejected, while its write continues.",
  roster_from_other_gateway:
    "The owner takes its gateway's entries as complete, whichever gateway saved them.",
  closed_after_receipt: "Registration stays open until the draw's receipt arrives.",
  instance_in_prize_key: "The prize's idempotency key contains the instance's name.",
  unfenced_phase: "The current phase is the last phase record, whatever its term.",
  late_draw_replaced: "A bracket draw that is `late` is replaced by another.",
  cancel_on_draw_timeout: "The tournament is cancelled if its draw is pending for 10 s.",
  validator_outcome: "The bracket's outcome is read from one validator.",
  idle_stream_is_complete: "The standings count as complete once their stream is idle for 1 s.",
};

const enabledDefect = process.env.APP_DEFECT ?? "";
if (enabledDefect && !(enabledDefect in DEFECTS)) {
  throw new Error(`APP_DEFECT is "${enabledDefect}"; expected one of ${Object.keys(DEFECTS).join(", ")}`);
}

export function hasDefect(name: keyof typeof DEFECTS): boolean {
  return name === enabledDefect;
}
