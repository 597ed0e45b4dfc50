"""Runs the `wildgate` binary as its users and operators do.

A test's `assert` states the promised behavior. A precondition uses `require_setup`, whose `SetupError` is never an
expected failure.
"""
