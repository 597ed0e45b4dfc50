# Resent proposals doubled each turn of a one-way partition

- **Found by:** the model tester `timers`.
- **How it showed:** With validators on uplinks of 8 Mbit/s and a write of 3 MB, the turns took 6, 13, 25 and 55 s. After an outage of 87 s, the first receipt took 92 s.
- **Cause:** A leader repeats its proposal to validators whose votes are lost. They reported each copy as an arriving message, so each turn ended during a transfer and doubled the transfer timeout.
- **Fix:** A probe reply states the step of its sender's latest proposal, and the producer ignores an arriving message until that step has a certificate. The last `f` receivers extend a transfer by at most its own time. The transport drops a repeated proposal while the first is in transit. A transfer's time is subtracted from the reported delay of proposals. The first receipt now takes 7 to 8 s after outages of 70 and 150 s.
- **Failed attempts:** With the first rule alone, a short partition took 16 to 27 s instead of 8 s: the copies delayed the last needed voter, and no longer extended its leader's turn. Without the last rule, the backoff still grew by half per turn, and the receipt took up to 40 s.
- **Cost:** Four bytes per probe reply. On a busy link, a lost proposal is repeated later. A delay between validators of up to about 2 s can be taken for part of a transfer.
- **Tests:** `resent_proposal_does_not_lengthen_the_turns_of_a_partition`, `transfer_time_of_proposals_does_not_raise_the_backoff_of_a_partition`, `message_after_a_certified_proposal_counts_as_a_transfer`, `last_receivers_extend_a_transfer_by_at_most_its_proven_time`, `proposal_is_repeated_only_after_its_link_has_drained`, `probe_replies_state_the_step_of_a_proposal_whose_votes_are_lost`.
