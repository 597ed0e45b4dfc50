# Leaders' connections were never closed

- **Found by:** a model developer, by reading.
- **Symptom:** With 201 idle validators on one machine, each epoch added 780 sockets: 2,809 became 6,713 in two minutes. After a resume, 60,753 stayed open. At 1,000 validators the limit is a million.
- **Cause:** Without a mesh, each leader and its successor dial all validators, and a closed connection meant that its peer was down.
- **Fix:** A connection between validators closes after 30 to 35 s without traffic. An empty frame announces that, so no peer counts as down. A validator whose turn is near sends keepalives, so a view change waits for no further handshake. The same network stayed between 3,600 and 4,300 sockets, was back at 4,065 within 45 s of a resume, and committed as many heights.
- **Cost:** A leader repeats its handshakes before each turn, as it did before its first.
- **What remains:** A resume still connects most pairs once, since each validator needs the status of a quorum.
- **Tests:** `idle_connection_without_a_mesh_closes_and_its_peer_is_not_down`, `next_leader_keeps_its_idle_connections`.
