import { defineConfig } from "vitest/config";

// The tests mostly wait, so all run at once. Each keeps the default timeout of 5 s.
export default defineConfig({ test: { sequence: { concurrent: true }, maxConcurrency: 32 } });
