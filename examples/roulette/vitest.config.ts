import { defineConfig } from "vitest/config";

// Concurrent tests share one thread, so the default timeout of 5 s covers the CPU time of all that run at once.
export default defineConfig({ test: { sequence: { concurrent: true }, maxConcurrency: 4 } });
