/** Services with one deliberate defect each, which `DEFECT=NAME` selects. Do not copy them. */

import { randomUUID } from "node:crypto";

import type { SavedRecord, Status } from "wildgate";

import { type Answer, Gateway } from "./gateway.js";
import { Table } from "./table.js";

function createGatewayWithoutRetry(finalResult: string): typeof Gateway {
  return class extends Gateway {
    protected override isRetryable(result: string): boolean {
      return result !== finalResult && super.isRetryable(result);
    }
  };
}

const GATEWAY_DEFECTS: Record<string, typeof Gateway> = {
  no_reconnection: class extends Gateway {
    protected override selectResumePosition(): never {
      throw new Error("the stream has ended");
    }
  },
  resume_at_head: class extends Gateway {
    protected override async selectResumePosition(): Promise<number> {
      return (await this.getJson<Status>("/v1/status")).record_count;
    }
  },
  repeated_event: class extends Gateway {
    protected override selectResumePosition(lastPosition: number): number {
      return lastPosition;
    }
  },
  unbuffered_event: class extends Gateway {
    protected override async *parseEvents(chunks: AsyncIterable<string>): AsyncGenerator<SavedRecord> {
      for await (const chunk of chunks)
        for (const data of chunk.match(/(?<=^data: ).*/gm) ?? []) yield JSON.parse(data) as SavedRecord;
    }
  },
  first_page: class extends Gateway {
    override async readRecords(key: string): Promise<SavedRecord[]> {
      return (await this.readPage(key, 0)).records;
    }
  },
  no_read_retry: createGatewayWithoutRetry("GET 503"),
  refusal_as_saved: class extends Gateway {
    protected override async sendRequest<Body>(path: string, options?: RequestInit): Promise<Answer<Body>> {
      const answer = await super.sendRequest<Body>(path, options);
      return answer.status === 429 ? { ...answer, status: 200 } : answer;
    }
  },
  no_write_retry: createGatewayWithoutRetry("POST 503"),
  no_later_round: class extends Gateway {
    protected override needsLaterRound(): boolean {
      return false;
    }
  },
  new_key: class extends Gateway {
    protected override selectAttemptKey(): string {
      return randomUUID();
    }
  },
  tight_loop: class extends Gateway {
    protected override selectDelayMs(): number {
      return 0;
    }
  },
};

const TABLE_DEFECTS: Record<string, typeof Table> = {
  early_draw: class extends Table {
    protected override async waitForBets(): Promise<void> {}
  },
  ignored_late: class extends Table {
    protected override needsReview(): boolean {
      return false;
    }
  },
};

export function createTable(url: string, key: string, signal: AbortSignal, defect = ""): Table {
  const names = Object.keys({ ...GATEWAY_DEFECTS, ...TABLE_DEFECTS });
  if (defect && !names.includes(defect))
    throw new Error(`DEFECT is ${defect}; expected one of ${names.join(", ")}`);
  const gateway = new (GATEWAY_DEFECTS[defect] ?? Gateway)(url, signal);
  return new (TABLE_DEFECTS[defect] ?? Table)(gateway, key);
}
