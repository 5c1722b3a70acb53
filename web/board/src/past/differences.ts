import { type Call, changesBetween, type Plan } from "@tessera/client/berth-plan";

/** A call that is booked, cancelled or amended between two plans. */
export interface Difference {
  readonly id: string;
  readonly was: Call | undefined;
  readonly is: Call | undefined;
}

/** In the order of their times. Versions do not count. */
export function differencesOf(before: Plan, after: Plan): Difference[] {
  const startOf = ({ was, is }: Difference) => (is ?? was)?.start ?? 0;
  return [...new Set([...before.calls.keys(), ...after.calls.keys()])]
    .map((id) => ({ id, was: before.calls.get(id), is: after.calls.get(id) }))
    .filter(({ was, is }) => !was || !is || Object.keys(changesBetween(was, is)).length > 0)
    .sort((one, other) => startOf(one) - startOf(other));
}

export function quayChangesOf(before: Plan, after: Plan): string[] {
  const textsOf = ({
    berths,
    cranes,
    timeZone = "",
    reusedBerths = [],
    reusedCranes = [],
  }: Plan) => ({
    Berths: berths.join(", "),
    Cranes: cranes.join(", "),
    "Time zone": timeZone,
    "Reused names": [...reusedBerths, ...reusedCranes].join(", "),
  });
  const was: Record<string, string> = textsOf(before);
  return Object.entries(textsOf(after))
    .filter(([name, text]) => text !== was[name])
    .map(([name, text]) => `${name}: ${was[name] || "none"} → ${text || "none"}`);
}
