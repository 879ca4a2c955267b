name: CI

on:
  push:
    branches: [main]
  pull_request:
  # New advisories appear without any change of ours.
  schedule:
    - cron: "17 3 * * 1"

permissions:
  contents: read

jobs:
  checks:
    strategy:
      fail-fast: false
      matrix:
        os: [ubuntu-24.04, ubuntu-24.04-arm]
    runs-on: ${{ matrix.os }}
    timeout-minutes: 180
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
      - run: rustup toolchain install 1.95 --profile minimal && rustup default 1.95
      # The weekly run draws new cases for the property tests.
      - if: github.event_name == 'schedule'
        run: echo "PROPTEST_RNG_SEED=$GITHUB_RUN_ID" | tee -a "$GITHUB_ENV"
      - run: .ci/run
      - run: cargo deny --locked check advisories
