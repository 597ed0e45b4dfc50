/** Tests of the known issues, as `open_bug` marks them in tests/regressions. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

/**
 * `body` asserts the correct behavior, and must fail an assertion whose message starts with `message`.
 * With `isIntermittent` the bug depends on timing, so the test is a `todo`, whose result fails no run.
 */
export function testOpenBug(
  name: string,
  { message, isIntermittent = false }: { message: string; isIntermittent?: boolean },
  body: (context: TestContext) => Promise<void>,
): void {
  const expectedError = { name: "AssertionError", message: new RegExp(`^${message}`) };
  void test(name, { todo: isIntermittent }, (context) =>
    isIntermittent ? body(context) : assert.rejects(body(context), expectedError),
  );
}
