# Copy to .github/workflows/. Set the repository variable WILDGATE_WHEEL to the URL, or the path in your
# repository, of the wheel from `scripts/package`. For Node.js, `npm install` the .tgz and use `npx wildgate`.
name: Game tests

on: [push, pull_request]

permissions:
  contents: read

jobs:
  hostile-network:
    runs-on: ubuntu-latest
    timeout-minutes: 15
    steps:
      - uses: actions/checkout@v6
      - uses: actions/setup-python@v6
        with:
          python-version: "3.11"
      - name: Install Wildgate
        env:
          WILDGATE_WHEEL: ${{ vars.WILDGATE_WHEEL }}
        run: pip install pytest "${WILDGATE_WHEEL:?set this repository variable to the URL or path of the wheel}"
      # Exits with 4 on a finding about the app, and with 3 if a fault met no request.
      # For tests that may take minutes, add a step with `--scenario app-hostile`, which has long waits.
      - name: Test against 33 hostile validators, lost responses and late draws
        run: wildgate run --scenario app-suite --fail-on-findings --fail-on-inconclusive --report-dir wildgate-report -- pytest
      - uses: actions/upload-artifact@v6
        if: always()
        with:
          name: wildgate-report
          path: wildgate-report
