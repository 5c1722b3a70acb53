/** The signed-in user, and what the server told the page about its cluster. */

export interface Session {
  readonly token: string;
  readonly subject: string;
  readonly admin: boolean;
  /** Used only to disable controls. The servers enforce the permissions. */
  mayWrite(board: string): boolean;
}

const KEY = "tessera.token";

function setting(name: string): string[] {
  const meta = document.querySelector<HTMLMetaElement>(`meta[name="tessera-${name}"]`);
  return (meta?.content ?? "").split(" ").filter((word) => word.startsWith("http"));
}

export const servers = [...new Set([location.origin, ...setting("servers")])];

/** Set only on a page that comes from a server of `./tessera dev`. */
export const devControls: string | undefined = setting("dev-controls")[0];

/** Takes a token from the address's fragment, which no server sees, and out of the address bar. */
export function takeSession(): Session | undefined {
  const fragment = new URLSearchParams(location.hash.slice(1));
  const offered = fragment.get("token");
  if (offered !== null) {
    keep(offered);
    fragment.delete("token");
    history.replaceState(null, "", `#${fragment}`);
  }
  return parseToken(sessionStorage.getItem(KEY) ?? localStorage.getItem(KEY) ?? "");
}

/** Each tab keeps its own user; a new tab starts as the latest. */
function keep(token: string): void {
  sessionStorage.setItem(KEY, token);
  localStorage.setItem(KEY, token);
}

export function signIn(token: string): void {
  keep(token);
  location.reload();
}

export function signOut(): void {
  sessionStorage.removeItem(KEY);
  localStorage.removeItem(KEY);
  location.reload();
}

/**
 * Reads the roles in an identity provider's token. Only the servers know which claim holds them,
 * so every claim is considered here.
 */
function rightsByRoles(claims: unknown): { admin: boolean; write: string[] } {
  const words = JSON.stringify(claims).split(/[" ]/);
  const write = words.flatMap((word) => /^tessera:write:(.*)/.exec(word)?.[1] ?? []);
  return { admin: words.includes("tessera:admin"), write };
}

export function parseToken(token: string): Session | undefined {
  try {
    const base64 = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    const bytes = Uint8Array.from(atob(base64), (char) => char.charCodeAt(0));
    const claims = JSON.parse(new TextDecoder().decode(bytes));
    const { admin, write } = claims.iss === undefined ? claims : rightsByRoles(claims);
    const globs: RegExp[] = (write ?? []).map(
      (glob: string) => new RegExp(`^${glob.replace(/[^\w*]/g, "\\$&").replaceAll("*", ".*")}$`),
    );
    const mayWrite = (board: string) => admin || globs.some((glob) => glob.test(board));
    return { token, subject: String(claims.sub), admin: admin === true, mayWrite };
  } catch {
    return undefined;
  }
}
