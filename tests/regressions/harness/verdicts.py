"""The findings of a report or of the control API, in a form that a test can compare whole."""


def get_verdicts(findings):
    """Returns the count of each proven name, of each `suspected NAME` and of `unchecked`, without those of 0."""
    counts = findings["finding_counts"] | {"unchecked": findings["unchecked_request_count"]}
    counts |= {f"suspected {name}": count for name, count in findings["suspected_counts"].items()}
    return {name: count for name, count in counts.items() if count}
