# Errors printed a password or a token that was part of a URL

**Found by:** a model tester.

**Symptom:** A failed submission printed `NOMAD_ADDR` with its password. A dashboard's URL as `--control-url` was printed with its token. All four SDKs, and so `--url`, repeated a gateway's URL with its password.

**Cause:** The messages repeated the whole value.

**Fix:** They name only the origin, or only the setting if it does not parse. An address with `@` after its host is refused, since an
unescaped password would become the host or the port. An SDK's messages omit all before the URL's last `@`, and its requests are unchanged.

**Cost:** None.

**Tests:** `test_errors_omit_the_password_of_nomad`, `test_errors_omit_the_token_in_a_dashboard_url`, and the conformance case "an error omits the password in the URL".
