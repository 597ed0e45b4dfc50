/** Opens pages in Chromium, which is taken from CHROMIUM_BINARY or PATH, and checks their layout. */

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";

import { chromium, type Browser, type Page } from "playwright-core";

const BINARY_NAMES = ["chromium", "chromium-browser", "google-chrome"];
export const LAPTOP_SIZE = { width: 1280, height: 800 };
export const PHONE_SIZE = { width: 390, height: 844 };
const MIN_TEXT_HEIGHT = 11;

export function launchBrowser(): Promise<Browser> {
  const directories = process.env.PATH?.split(delimiter) ?? [];
  const candidates = BINARY_NAMES.flatMap((name) => directories.map((directory) => join(directory, name)));
  const executablePath = process.env.CHROMIUM_BINARY || candidates.find(existsSync);
  if (!executablePath)
    throw new Error(`none of ${BINARY_NAMES.join(", ")} is on PATH; install one or set CHROMIUM_BINARY`);
  return chromium.launch({ executablePath });
}

export interface ObservedPage {
  page: Page;
  /** Uncaught exceptions and violations of the content security policy. */
  errors: string[];
  requestedOrigins: Set<string>;
}

export async function openPage(browser: Browser, url: string): Promise<ObservedPage> {
  const page = await browser.newPage({ viewport: LAPTOP_SIZE });
  page.setDefaultTimeout(90_000);
  const [errors, requestedOrigins] = [[] as string[], new Set<string>()];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on(
    "console",
    (message) => message.text().includes("Content Security Policy") && errors.push(message.text()),
  );
  page.on("request", (request) => requestedOrigins.add(new URL(request.url()).origin));
  await page.goto(url);
  return { page, errors, requestedOrigins };
}

export async function clickButton(page: Page, name: string): Promise<void> {
  await page.getByRole("button", { name, exact: true }).click();
}

/** The value of a headline figure. */
export function findFigure(page: Page, name: string) {
  return page.locator(".figures div", { hasText: name }).locator("dd");
}

/** The tooltips of the intervals in one lane of the chart. */
export function findLaneTitles(page: Page, name: string) {
  return page.locator(`.lane[aria-label="${name}"] title`);
}

/** At a phone's and a laptop's width, all text is legible and inside its panel, and no page scrolls sideways. */
export async function assertLayoutFits(page: Page): Promise<void> {
  for (const size of [PHONE_SIZE, LAPTOP_SIZE]) {
    await page.setViewportSize(size);
    const defects = await page.evaluate((minTextHeight) => {
      const defects = document.documentElement.scrollWidth > innerWidth ? ["the page scrolls sideways"] : [];
      const walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
      while (walker.nextNode()) {
        const range = new Range();
        range.selectNode(walker.currentNode);
        const [box, text] = [range.getBoundingClientRect(), range.toString().trim().slice(0, 40)];
        const panel = walker.currentNode.parentElement?.closest(".panel, body")?.getBoundingClientRect();
        if (!text || !panel || box.height === 0) continue;
        if (box.height < minTextHeight) defects.push(`${text} is ${box.height} px high`);
        if (box.left < panel.left || box.right > panel.right) defects.push(`${text} overflows its panel`);
      }
      return defects;
    }, MIN_TEXT_HEIGHT);
    assert.deepEqual(defects, [], `at ${size.width} px`);
  }
}
