/** A correct client of the gateway's HTTP API, without the SDK. Each class in defects.ts overrides one method. */

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import type { Draw, DrawParameters, LogRecord, ReadyDraw, Receipt, SavedRecord, Status } from "wildgate";

const FIRST_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 1000;

export interface Answer<Body> {
  /** 0 if the connection was lost. */
  status: number;
  retryAfterMs: number;
  body: Body & { code?: string };
}

export interface Page {
  records: SavedRecord[];
  next_position: number;
}

export class Gateway {
  /** `signal` ends every request, retry and stream. */
  constructor(
    private readonly url: string,
    private readonly signal: AbortSignal,
  ) {}

  /** Returns the record's position. */
  async saveRecord(record: LogRecord): Promise<number> {
    return expectSuccess(await this.postRecord(record)).first_position;
  }

  async saveDraw(record: LogRecord, id: string, parameters: DrawParameters): Promise<number> {
    for (;;) {
      const { next_draw_round: round } = await this.getJson<Status>("/v1/status");
      const answer = await this.postRecord({ ...record, draw: { id, round, ...parameters } });
      if (!this.needsLaterRound(answer)) return expectSuccess(answer).first_position;
    }
  }

  async waitForDraw(position: number): Promise<ReadyDraw> {
    for (;;) {
      const draw = await this.getJson<Draw>(`/v1/draws/${position}?wait=10s`);
      if (draw.status === "ready") return draw;
    }
  }

  /** Only an empty page is the end of the log. */
  async readRecords(key: string): Promise<SavedRecord[]> {
    const records: SavedRecord[] = [];
    let page = await this.readPage(key, 0);
    for (; page.records.length > 0; page = await this.readPage(key, page.next_position))
      records.push(...page.records);
    return records;
  }

  /** Calls `onRecord` once for each record of `key`, in order. */
  async followRecords(key: string, onRecord: (record: SavedRecord) => void): Promise<void> {
    for (let from = 0; !this.signal.aborted; await sleep(FIRST_BACKOFF_MS)) {
      let lastPosition: number | undefined;
      for await (const record of this.parseEvents(this.readStream(key, from))) {
        lastPosition = record.position;
        onRecord(record);
      }
      if (lastPosition !== undefined) from = await this.selectResumePosition(lastPosition);
    }
  }

  protected selectResumePosition(lastPosition: number): number | Promise<number> {
    return lastPosition + 1;
  }

  /** A chunk can end anywhere in an event. */
  protected async *parseEvents(chunks: AsyncIterable<string>): AsyncGenerator<SavedRecord> {
    let buffer = "";
    for await (const chunk of chunks) {
      const events = (buffer + chunk).split("\n\n");
      buffer = events.pop() ?? "";
      for (const event of events) {
        // Only LF ends a line. `.` and the `m` flag would also end one at U+2028, which JSON strings may hold.
        const data = event.match(/(?<=(?:^|\n)data: )[^\n]*/g)?.join("\n");
        if (data) yield JSON.parse(data) as SavedRecord;
      }
    }
  }

  /** Ends when the stream is refused, closed or lost. */
  private async *readStream(key: string, from: number): AsyncGenerator<string> {
    try {
      const response = await fetch(`${this.url}/v1/records/stream?${formatQuery(key, from)}`, {
        signal: this.signal,
      });
      if (response.ok && response.body) yield* response.body.pipeThrough(new TextDecoderStream());
      else await sleep(readRetryAfterMs(response));
    } catch (error) {
      if (!(error instanceof TypeError || this.signal.aborted)) throw error;
    }
  }

  protected readPage(key: string, from: number): Promise<Page> {
    return this.getJson(`/v1/records?${formatQuery(key, from)}`);
  }

  protected async getJson<Body>(path: string): Promise<Body> {
    return expectSuccess(await this.retryRequest(() => this.sendRequest<Body>(path), "GET"));
  }

  /** After `round_due` no attempt is saved, so a later round is not a second draw. */
  protected needsLaterRound(answer: Answer<unknown>): boolean {
    return answer.body.code === "round_due";
  }

  protected postRecord(record: LogRecord): Promise<Answer<Receipt>> {
    const [idempotencyKey, body] = [randomUUID(), JSON.stringify({ records: [record] })];
    let isOutcomeUnknown = false;
    const sendAttempt = async () => {
      const headers = { "Idempotency-Key": this.selectAttemptKey(idempotencyKey) };
      const path = `/v1/records?allow_late=${isOutcomeUnknown}`;
      const answer = await this.sendRequest<Receipt>(path, { method: "POST", headers, body });
      isOutcomeUnknown ||= answer.status === 0 || answer.status === 504;
      return answer;
    };
    return this.retryRequest(sendAttempt, "POST");
  }

  /** Every attempt of a write has the same key, so it is saved once. */
  protected selectAttemptKey(idempotencyKey: string): string {
    return idempotencyKey;
  }

  private async retryRequest<Body>(
    sendAttempt: () => Promise<Answer<Body>>,
    method: string,
  ): Promise<Answer<Body>> {
    for (let backoffMs = FIRST_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
      const answer = await sendAttempt();
      if (!this.isRetryable(`${method} ${answer.status}`)) return answer;
      await sleep(this.selectDelayMs(answer.retryAfterMs, backoffMs), null, { signal: this.signal });
    }
  }

  /** `result` is a method and a status, such as `POST 503`. */
  protected isRetryable(result: string): boolean {
    return / (0|429|503|504)$/.test(result);
  }

  protected selectDelayMs(retryAfterMs: number, backoffMs: number): number {
    return Math.max(retryAfterMs, backoffMs);
  }

  protected async sendRequest<Body>(path: string, options: RequestInit = {}): Promise<Answer<Body>> {
    try {
      const response = await fetch(this.url + path, { ...options, signal: this.signal });
      const body = (await response.json()) as Answer<Body>["body"];
      return { status: response.status, retryAfterMs: readRetryAfterMs(response), body };
    } catch (error) {
      // `fetch` reports a lost connection as a `TypeError`.
      if (!(error instanceof TypeError)) throw error;
      return { status: 0, retryAfterMs: 0, body: {} as Answer<Body>["body"] };
    }
  }
}

function formatQuery(key: string, from: number): string {
  return `key=${encodeURIComponent(key)}&from=${from}`;
}

function readRetryAfterMs(response: Response): number {
  return 1000 * Number(response.headers.get("Retry-After"));
}

function expectSuccess<Body>({ status, body }: Answer<Body>): Body {
  if (status !== 200) throw new Error(`the gateway answered ${status}: ${JSON.stringify(body)}`);
  return body;
}
