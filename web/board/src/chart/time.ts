/** Times are Unix seconds. A `Zone` turns them into the time on a port's clocks, and back. */

export const HOUR = 3600;
export const DAY = 24 * HOUR;

/** Every zone changes its offset on a whole quarter of an hour. */
const QUARTER = HOUR / 4;
const HALF_A_YEAR = 182 * DAY;
const MAX_CACHED_OFFSETS = 50_000;
/** A plan may hold any integer, but Intl throws beyond this. */
const MAX_TIME = 8.64e12;

const WEEKDAYS = "Sun Mon Tue Wed Thu Fri Sat".split(" ");
const MONTHS = "Jan Feb Mar Apr May Jun Jul Aug Sep Oct Nov Dec".split(" ");

const two = (n: number) => String(n).padStart(2, "0");

export function duration(seconds: number): string {
  const minutes = Math.round(seconds / 60);
  const [hours, rest] = [Math.floor(minutes / 60), minutes % 60];
  return [hours && `${hours} h`, rest && `${rest} min`].filter(Boolean).join(" ");
}

/** An IANA time zone. It caches offsets, since Intl is too slow to label every frame. */
export class Zone {
  readonly name: string;
  readonly #format: Intl.DateTimeFormat;
  readonly #offsets = new Map<number, number>();

  /** Without a name it is the browser's zone. Throws if the browser does not know the name. */
  constructor(name?: string) {
    this.#format = new Intl.DateTimeFormat("en", { timeZone: name, timeZoneName: "longOffset" });
    this.name = name ?? this.#format.resolvedOptions().timeZone;
  }

  clock(time: number): string {
    const wall = this.#wall(time);
    return `${two(wall.getUTCHours())}:${two(wall.getUTCMinutes())}`;
  }

  dayAndMonth(time: number): string {
    const wall = this.#wall(time);
    return `${wall.getUTCDate()} ${MONTHS[wall.getUTCMonth()]}`;
  }

  weekday(time: number): string {
    return WEEKDAYS[this.#wall(time).getUTCDay()] ?? "";
  }

  day(time: number): string {
    return `${this.weekday(time)} ${this.dayAndMonth(time)}`;
  }

  /** Returns the year of a time that is too far from now for its day and month to identify it. */
  distantYear(time: number): number | undefined {
    const isDistant = Math.abs(time - Date.now() / 1000) > HALF_A_YEAR;
    return isDistant ? this.#wall(time).getUTCFullYear() : undefined;
  }

  moment(time: number): string {
    return [this.day(time), this.distantYear(time), this.clock(time)].filter(Boolean).join(" ");
  }

  /** As in a timetable: "22:00–06:00 +1" ends on the next day. */
  hours(start: number, end: number): string {
    const days = this.#dayNumber(end) - this.#dayNumber(start);
    return `${this.clock(start)}–${this.clock(end)}${days > 0 ? ` +${days}` : ""}`;
  }

  /** Returns the offset at that time, such as "UTC+5:30". */
  offsetLabel(time: number): string {
    const minutes = Math.round(this.#offset(time) / 60);
    const [hours, rest] = [Math.floor(Math.abs(minutes) / 60), Math.abs(minutes) % 60];
    return minutes === 0
      ? "UTC"
      : `UTC${minutes < 0 ? "−" : "+"}${hours}${rest ? `:${two(rest)}` : ""}`;
  }

  /** As `<input type="datetime-local">` has it. */
  toField(time: number): string {
    return this.#wall(time).toJSON()?.slice(0, 16) ?? "";
  }

  /** In an hour that is repeated, the time keeps the offset of the one that the field `had`. */
  fromField(value: string, had?: number): number {
    const wall = Date.parse(`${value}Z`) / 1000;
    const offset = had === undefined ? Number.NaN : this.#offset(had);
    return this.#offset(wall - offset) === offset ? wall - offset : this.#timeAt(wall);
  }

  /** Returns the midnights from the last one before `from` to the first one after `to`. */
  midnights(from: number, to: number): number[] {
    const first = this.#dayNumber(from);
    const length = this.#dayNumber(to) - first + 2;
    return Array.from({ length }, (_, i) => this.#timeAt((first + i) * DAY));
  }

  /** By the wall clock, which is not `midnight + hour * HOUR` on the day that it changes. */
  atHour(midnight: number, hour: number): number {
    return this.#timeAt(this.#dayNumber(midnight) * DAY + hour * HOUR);
  }

  #dayNumber(time: number): number {
    return Math.floor((time + this.#offset(time)) / DAY);
  }

  /** Returns a date whose UTC fields are what the zone's clocks show. */
  #wall(time: number): Date {
    return new Date((time + this.#offset(time)) * 1000);
  }

  /** As with `Date`, an hour that is repeated means its first pass, and a skipped one the next hour. */
  #timeAt(wall: number): number {
    const [before, after] = [this.#offset(wall - DAY), this.#offset(wall + DAY)];
    const isAfter = this.#offset(wall - before) !== before && this.#offset(wall - after) === after;
    return wall - (isAfter ? after : before);
  }

  #offset(time: number): number {
    const quarter = Math.abs(time) < MAX_TIME ? Math.floor(time / QUARTER) : 0;
    let offset = this.#offsets.get(quarter);
    if (offset === undefined) {
      const text = this.#format.format(quarter * QUARTER * 1000);
      const [, sign, hours = 0, minutes = 0] = /GMT(\D)(\d+):(\d+)/.exec(text) ?? [];
      offset = (sign === "+" ? 1 : -1) * (Number(hours) * HOUR + Number(minutes) * 60);
      if (this.#offsets.size === MAX_CACHED_OFFSETS) this.#offsets.clear();
      this.#offsets.set(quarter, offset);
    }
    return offset;
  }
}

const zones = new Map<string | undefined, Zone>();

/** Returns the plan's zone. If it has none, or one that is unknown here, returns the browser's. */
export function zoneOf(plan: { readonly timeZone?: string | undefined } | undefined): Zone {
  const name = plan?.timeZone;
  let zone = zones.get(name);
  if (zone === undefined) {
    try {
      zone = new Zone(name);
    } catch {
      zone = new Zone();
    }
    zones.set(name, zone);
  }
  return zone;
}
