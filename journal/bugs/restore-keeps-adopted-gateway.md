# An adoption after a restore started a gateway on abandoned files

- **Found by:** the model tester `operators`.
- **How it showed:** A machine adopted the gateway after a backup, which was then restored over the directories. A second `adopt-gateway` there exited with 0 and stopped the working gateway.
  The adopted one failed on its log of another history, and `audit` reported lost records.
- **Cause:** The backup of that machine had no `gateways/0`, so the later files stayed, and the adoption used them.
- **Fix:** `adopt-gateway` fails before any change if the gateway has files on a machine whose history has no start of it. The error says to move them away.
- **Rejected:** Deleting the files. They may be the only copy of confirmed records.
- **Cost:** A gateway's directory that a user has copied to the adopting machine is refused too. The gateway rebuilds its log from the validators.
- **Test:** `test_restore_keeps_adopted_gateway`.
