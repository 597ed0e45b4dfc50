# Add to .gitlab-ci.yml. Set the CI/CD variable WILDGATE_WHEEL to the URL, or the path in your repository,
# of the wheel from `scripts/package`. For Node.js, `npm install` the .tgz and use `npx wildgate`.
hostile-network:
  image: python:3.11-slim
  timeout: 15m
  before_script:
    - pip install pytest "${WILDGATE_WHEEL:?set this variable to the URL or path of the wheel}"
  script:
    # Exits with 4 on a finding about the app, and with 3 if a fault met no request.
    # For tests that may take minutes, add a job with `--scenario app-hostile`, which has long waits.
    - wildgate run --scenario app-suite --fail-on-findings --fail-on-inconclusive --report-dir wildgate-report -- pytest
  artifacts:
    when: always
    paths: [wildgate-report]
    reports:
      junit: wildgate-report/junit.xml
