# One large write blocked a gateway on a slow uplink

- **Found by:** the model testers `gateway` and `machines`.
- **How it showed:** At 50 Mbit/s, a request of 16 MB had no receipt after 93 s and 557 MB.
- **Cause:** The deadline assumed a rate, so each honest leader was deposed during the upload. The started frame to every former leader went on, and the copies shared the link.
- **Fix:** A turn that ends during a transfer gives the next one twice that time. An empty chunk aborts the frame to a former leader, and a running upload is not repeated. Since other writers' blocks would end each epoch first, the producer announces the time, and leaders make an epoch last that long. A completed upload gets half its time again for the commit. In six runs the case took 14 to 21 s and 77 to 120 MB.
- **Failed attempts:** Without that last rule, two runs of the case took 78 and 169 MB. The suspected cause, a leader deposed just after a completed upload, was not confirmed.
- **Cost:** New messages. Other writers see a longer block interval during such an upload. Hostile leaders in a row that read slowly double each other's time. The client makes a system call per event while a batch is uncommitted.
- **Tests:** `test_large_write_stalls_slow_uplink`, `turns_double_until_a_running_upload_fits_and_a_stalled_one_gets_no_such_time`, `announced_transfer_lengthens_an_epoch_for_a_while_and_deposes_no_leader`, `a_started_message_is_not_queued_twice_and_can_be_aborted`.
