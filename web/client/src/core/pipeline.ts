import type { Fleet } from "./fleet.ts";
import type { Link } from "./link.ts";
import type { LocalEdit } from "./local-edit.ts";
import { attempt, type Names, type Successors } from "./submission.ts";

const MAX_WINDOW = 1_024;
const GROWTH_AFTER_OVERLOAD = 0.125;
/** The early edits together delay a ping on a slow link about as much as the largest edit does. */
const MAX_EARLY_BYTES = 250_000;
/**
 * No edit follows one that is older than this. By the time that a board forgets an outcome, the
 * edits behind it have therefore expired too, and its history is conclusive about all of them.
 */
const MAX_AGE_MILLIS = 60_000;

/**
 * One client's edits of one board, from the first that has no outcome.
 *
 * While that one's first attempt is under way, the next ones are sent early, on the same
 * connection. Each names its predecessor in `follows`, and the board refuses it unless it has
 * judged that one. The order thus holds whatever becomes of any attempt. An early answer waits for
 * its edit's turn, so only the first edit ever retries or gives up.
 *
 * When it must be resent, the others are sent again after it, as in go-back-N. Each of those narrows
 * the window by one, and each outcome widens it by one, so a board that keeps holding or refusing
 * edits gets about one such resend for each outcome. That is too many for an overloaded server, whose
 * refusal therefore halves what is in use, and slows the widening.
 */
export class Pipeline implements Successors {
  first: LocalEdit;
  readonly clearSeqs = new Map<string, number>();

  readonly #fleet: Fleet;
  readonly #names: Names;
  readonly #board: string;
  /** The edits that have been sent early. Only the first `#underWay` attempts still count. */
  readonly #sent: LocalEdit[] = [];
  readonly #waiting = new Set<LocalEdit>();
  #underWay = 0;
  #bytes = 0;
  #window = MAX_WINDOW;
  #growth = 1;
  /** The link on which more edits may follow those that are under way, if there is one. */
  #link: Link | undefined;
  /** Up to this id, no edit that another client has left is to go first. */
  #clearedId = 0;
  #lastId = 0;
  #isClearing = false;

  constructor(fleet: Fleet, names: Names, board: string, first: LocalEdit) {
    this.#fleet = fleet;
    this.#names = names;
    this.#board = board;
    this.first = first;
  }

  add(edit: LocalEdit): void {
    this.#waiting.add(edit);
    this.#lastId = edit.id;
    this.#fill();
  }

  /** Returns the edits that were made after one that is still queued. */
  behind(queued: LocalEdit): LocalEdit[] {
    return [...this.#waiting].filter((edit) => edit.id > queued.id);
  }

  /** Removes an edit that has been replaced, and so was never sent. */
  drop(replaced: LocalEdit): void {
    this.#waiting.delete(replaced);
  }

  /** Removes the first edit, which has ended. Returns false if none is left. */
  advance(): boolean {
    const next = this.#sent.shift() ?? this.#waiting.values().next().value;
    if (next === undefined) return false;
    this.#waiting.delete(next);
    this.first = next;
    if (this.#underWay > 0) {
      this.#underWay--;
      this.#bytes -= next.bytes;
    } else {
      this.#link = undefined;
    }
    this.#window = Math.min(MAX_WINDOW, this.#window + this.#growth);
    this.#fill();
    return true;
  }

  onFirstSent(): void {
    this.rewind();
    this.#link = this.#fleet.closed ? undefined : this.#fleet.linkFor(this.#board);
    this.#fill();
  }

  /**
   * Gives up the early attempts, because the first edit needs another. Their edits keep their names,
   * and so are applied only once even if those attempts succeed.
   */
  rewind(): void {
    for (const edit of this.#sent.slice(0, this.#underWay)) edit.early = undefined;
    this.#window = Math.max(Math.min(1, this.#window), this.#window - this.#underWay);
    this.#underWay = 0;
    this.#bytes = 0;
    this.#link = undefined;
  }

  onOverloaded(): void {
    const inUse = Math.min(this.#window, this.#underWay);
    this.rewind();
    this.#window = inUse / 2;
    this.#growth = GROWTH_AFTER_OVERLOAD;
  }

  #fill(): void {
    while (this.#link && this.#underWay + 1 <= this.#window) {
      const next = this.#sent[this.#underWay] ?? this.#waiting.values().next().value;
      if (next === undefined || this.#bytes + next.bytes > MAX_EARLY_BYTES) return;
      const previous = (this.#sent[this.#underWay - 1] ?? this.first).name;
      const now = this.#fleet.time();
      const mayFollow =
        now !== undefined &&
        next.stage !== "withdrawn" &&
        previous?.client === (next.name?.client ?? this.#names.client) &&
        now - previous.at < MAX_AGE_MILLIS &&
        this.#isUsable(this.#link) &&
        this.#names.earlyPartsOf(next) !== undefined;
      if (!mayFollow || !this.#isCleared(next)) return;
      if (this.#waiting.delete(next)) this.#sent.push(next);
      if (next.stage === "queued") next.advance("following");
      this.#underWay++;
      this.#bytes += next.bytes;
      if (next.name === undefined) this.#names.rename(next, now);
      this.#sendEarly(next, this.#link, previous.n);
    }
  }

  /** One search for the edits that other clients have left serves all edits that wait by then. */
  #isCleared(edit: LocalEdit): boolean {
    if (edit.stage !== "queued" || edit.id <= this.#clearedId) return true;
    if (this.#isClearing) return false;
    const lastId = this.#lastId;
    const older = this.#names.olderThan(edit);
    this.#isClearing = older !== undefined;
    void older?.then(() => {
      [this.#clearedId, this.#isClearing] = [lastId, false];
      this.#fill();
    });
    return older === undefined;
  }

  /** If the edit cannot be sent after all, its turn will find that out again. */
  #sendEarly(edit: LocalEdit, link: Link, follows: number): void {
    const early: LocalEdit["early"] = edit.naming.then((failure) => {
      const parts = this.#names.earlyPartsOf(edit);
      const isOver = failure || edit.isDecided() || edit.early !== early;
      if (isOver || !edit.name || !parts || !this.#isUsable(link)) return;
      const sent = { name: edit.name, parts, follows };
      return attempt(this.#fleet, this.#names, edit, sent, this.#fleet.retries());
    });
    edit.early = early;
  }

  /** Once the route has changed, the edits that are under way end first, or later ones would pass. */
  #isUsable(link: Link): boolean {
    return (
      link.health === "ready" && link.knowsFollows && this.#fleet.linkFor(this.#board) === link
    );
  }
}
