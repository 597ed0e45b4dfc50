# The dealer of the hidden-cards recipe chose the cards

**Found by:** the model testers `clients` and `beacon`.

**Symptom:** A dealer searched for a deck on a public round and saved it with `allow_late`. Every check of the recipe passed.
High Card's auditor accepted a late draw too.

**Cause:** `read_deal` and the auditor ignored `late`, and the manual said to use the outcome of a late draw.

**Fix:** `read_deal` raises `ForfeitError` for a late or forced draw, and the first deal of a hand still counts. In High Card
a late draw gives each player the maximum win. A new deal or a refund would have been a second draw.

**Cost:** An honest dealer whose write is delayed past its round forfeits too. Under `app-suite` that is every hand.

**Tests:** `test_hole_cards_dealer_chooses_cards`, `test_dealer_forfeits_a_deal_on_a_public_round_despite_a_second_deal` and
`test_cheating_is_reported`.
