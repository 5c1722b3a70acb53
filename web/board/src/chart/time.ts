/** Times are Unix seconds, shown in the browser's zone. Intl is too slow to label every frame. */

export const HOUR = 3600;
export const DAY = 24 * HOUR;

const WEEKDAYS = "Sun Mon Tue Wed Thu Fri Sat".split(" ");
const MONTHS = "Jan Feb Mar Apr May Jun Jul Aug Sep Oct Nov Dec".split(" ");

export const dateOf = (time: number) => new Date(time * 1000);
export const timeOf = (date: Date) => date.getTime() / 1000;
const two = (n: number) => String(n).padStart(2, "0");

export function clock(time: number): string {
  const date = dateOf(time);
  return `${two(date.getHours())}:${two(date.getMinutes())}`;
}

export function dayAndMonth(time: number): string {
  const date = dateOf(time);
  return `${date.getDate()} ${MONTHS[date.getMonth()]}`;
}

export const weekday = (time: number) => WEEKDAYS[dateOf(time).getDay()] as string;
export const day = (time: number) => `${weekday(time)} ${dayAndMonth(time)}`;
export const moment = (time: number) => `${day(time)} ${clock(time)}`;

/** As in a timetable: "22:00–06:00 +1" ends on the next day. */
export function hours(start: number, end: number): string {
  const days = Math.round((atHour(end, 0) - atHour(start, 0)) / DAY);
  return `${clock(start)}–${clock(end)}${days > 0 ? ` +${days}` : ""}`;
}

export function duration(seconds: number): string {
  const minutes = Math.round(seconds / 60);
  const [hours, rest] = [Math.floor(minutes / 60), minutes % 60];
  return [hours && `${hours} h`, rest && `${rest} min`].filter(Boolean).join(" ");
}

/** As `<input type="datetime-local">` has it. */
export function toField(time: number): string {
  const date = dateOf(time);
  return `${date.getFullYear()}-${two(date.getMonth() + 1)}-${two(date.getDate())}T${clock(time)}`;
}

/** The local midnights from the last one before `from` to the first one after `to`. */
export function midnights(from: number, to: number): number[] {
  const date = dateOf(from);
  date.setHours(0, 0, 0, 0);
  const found = [timeOf(date)];
  while (timeOf(date) <= to) {
    date.setDate(date.getDate() + 1);
    found.push(timeOf(date));
  }
  return found;
}

/** By the wall clock, which is not `midnight + hour * HOUR` on the day that it changes. */
export function atHour(midnight: number, hour: number): number {
  return dateOf(midnight).setHours(hour) / 1000;
}
