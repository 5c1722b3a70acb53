import { useMemo, useSyncExternalStore } from "react";

/** What is open. It lives in the fragment, so that it can be bookmarked and sent to a colleague. */
export interface Route {
  readonly page: "plan" | "fleet";
  /** One board, or two side by side. */
  readonly boards: readonly string[];
}

function subscribe(listener: () => void): () => void {
  addEventListener("hashchange", listener);
  return () => removeEventListener("hashchange", listener);
}

export function useRoute(): Route {
  const hash = useSyncExternalStore(subscribe, () => location.hash);
  return useMemo(() => {
    const fragment = new URLSearchParams(hash.slice(1));
    return {
      page: fragment.get("page") === "fleet" ? "fleet" : "plan",
      boards: [...new Set(fragment.getAll("board"))].slice(0, 2),
    };
  }, [hash]);
}

export function hrefOf(route: Route): string {
  const fragment = new URLSearchParams(route.boards.map((board) => ["board", board]));
  if (route.page !== "plan") fragment.set("page", route.page);
  return `#${fragment}`;
}

export function go(route: Route): void {
  location.hash = hrefOf(route);
}
