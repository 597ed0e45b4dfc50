# `tail --url --no-follow` printed the pages of two networks as one log

- **Found by:** a review of [the same fix in the SDKs](stream-resumes-in-new-network.md).
- **Symptom:** `tail` waited for the reader of its pipe, and another network took over the URL. It continued with that network's records, and exited with 0.
- **Cause:** With `--url` the command knows no instance id, and it joins the Rust SDK's single pages itself.
- **Fix:** `Client::with_current_instance` names the instance of the latest response in all later requests. `tail` calls it after the status that sets its range, and fails on the 421.
- **Test:** `test_tail_prints_no_page_of_a_new_network_at_its_url`.
