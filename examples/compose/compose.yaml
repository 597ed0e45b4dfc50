# Tests in one container, and the network in another. From a checkout, after `scripts/package`:
#
#   docker load --input dist/wildgate-*.oci.tar
#   export WILDGATE_CONTROL_TOKEN=$(openssl rand -hex 16)
#   docker compose --file examples/compose/compose.yaml run --rm tests
#   docker compose --file examples/compose/compose.yaml down --volumes
services:
  wildgate:
    image: localhost/wildgate:0.6.0
    pull_policy: never
    command:
      - up
      - --scenario=app-hostile
      - --listen=0.0.0.0
      - --port=8080
      - --control-port=8081
      - --allowed-host=wildgate
    environment:
      WILDGATE_CONTROL_TOKEN: ${WILDGATE_CONTROL_TOKEN:?set it to a random string}
    # For tests that run on the host, as on macOS and Windows.
    ports: ["127.0.0.1:8080:8080", "127.0.0.1:8081:8081"]

  tests:
    image: python:3.11-slim
    depends_on:
      wildgate: { condition: service_healthy }
    environment:
      WILDGATE_CONTROL_URL: http://wildgate:8081
      WILDGATE_CONTROL_TOKEN: ${WILDGATE_CONTROL_TOKEN}
    volumes:
      - ../../dist/sdk-only:/packages:ro
      - ../card_game:/game:ro
    working_dir: /game
    command: sh -c 'pip install --quiet pytest /packages/*.whl && pytest -p no:cacheprovider'
