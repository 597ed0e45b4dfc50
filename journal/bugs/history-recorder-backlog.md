# The history recorder fell behind its own load

- **Found by:** one CI run, in which the fixture `output_directories` exceeded the timeout of 600 s.
- **How it showed:** On three busy cores that lost 70% of their time, the recording took about 590 s and gave up after the first of
  16 faults. Every wait from the eighth request fault on took its full 60 s, although the network answered writes with a median of
  0.5 s throughout. With 40% lost, the check failed with "fault expire_round selected no request". The product did not stall.
- **Cause:** Five defects of the recorder.
  1. Each event took a Python lock, whose holder waited for the GIL. Stack dumps showed 428 and 468 of about 520 threads in that convoy.
     The status readers waited in it too, so new draws named expired rounds.
  2. Requests were created on schedule and queued without limit. Once the queue held 60 s, no new request was sent within a timeout.
  3. Retries at a crashed gateway occupied all 512 threads, so the other gateway got no request.
  4. Only a timeout without any fault ended the schedule.
  5. A read was abandoned after 3 s. A reader that was behind asked validators for full pages, which took longer, and never advanced again.
- **Fix:** A read's timeout is twice the previous read's duration, from 3 to 40 s.
  An event is one unbuffered append. At most 8 requests wait for a thread, and overdue ones are created as threads become free.
  A gateway that has its share of the threads gets no new request while another has not. The first timeout ends the schedule and
  fails the check, and the recorder prints each step to standard error. Rate, seed, faults and the limits on progress are unchanged.
- **Cost:** Requests that are overdue when the last fault ends are no longer sent, so the check does not require that the machine
  sustains the offered rate.
- **Test:** `tests/history_check/test_recorder.py` has one for each defect.
- **Earlier attempt:** A process for each recording raised the rate at which the backlog began, but did not bound it.
- **Review:** The model tester `examiners` showed that the changed recorder passed with one gateway stalled until its restart, and with pages of 5 s. It now needs a receipt from every gateway before each restart, and one read per route within 3 s. Slow streams still pass.
