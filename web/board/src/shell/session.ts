/** The signed-in user, and what the server told the page about its cluster. */

export interface Session {
  readonly token: string;
  readonly subject: string;
  /** The name that the token states, or else its subject. */
  readonly name: string;
  /** In Unix seconds. */
  readonly expiry: number;
  readonly admin: boolean;
  /** Used only to disable controls. The servers enforce the permissions. */
  mayWrite(board: string): boolean;
  mayManage(board: string): boolean;
  /** Whether there is any board that the user may make. */
  readonly mayCreate: boolean;
}

interface Rights {
  readonly admin?: boolean;
  readonly write?: readonly string[];
  readonly manage?: readonly string[];
  readonly create?: readonly string[];
}

/** Says why the user cannot change these boards, if that is so. */
export function whyNotWritable(session: Session, ...boards: string[]): string | undefined {
  const barred = boards.filter((board) => !session.mayWrite(board));
  return barred.length > 0
    ? `Your sign-in has no right to write ${barred.join(" or ")}`
    : undefined;
}

export function setting(name: string): string {
  return document.querySelector<HTMLMetaElement>(`meta[name="tessera-${name}"]`)?.content ?? "";
}

const urlsIn = (name: string) =>
  setting(name)
    .split(" ")
    .filter((word) => word.startsWith("http"));

/** Where the page came from, with a final slash. */
export const home = new URL(".", location.href).href;

export const servers = [...new Set([home.slice(0, -1), ...urlsIn("servers")])];

/** Set only on a page that comes from a server of `./tessera dev`. */
export const devControls: string | undefined = urlsIn("dev-controls")[0];

/**
 * Reads the roles in an identity provider's token. Only the servers know which claim holds them,
 * so every claim is considered here.
 */
function rightsByRoles(claims: unknown): Rights {
  const words = JSON.stringify(claims).split(/[" ]/);
  const globs = (role: string) =>
    words.filter((word) => word.startsWith(role)).map((word) => word.slice(role.length));
  return {
    admin: words.includes("tessera:admin"),
    write: globs("tessera:write:"),
    manage: globs("tessera:manage:"),
    create: globs("tessera:create:"),
  };
}

function matcherOf(globs: readonly string[] = []): (board: string) => boolean {
  const patterns = globs.map(
    (glob) => new RegExp(`^${glob.replace(/[^\w*]/g, "\\$&").replaceAll("*", ".*")}$`),
  );
  return (board) => patterns.some((pattern) => pattern.test(board));
}

export function parseToken(token: string): Session | undefined {
  try {
    const base64 = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    const bytes = Uint8Array.from(atob(base64), (char) => char.charCodeAt(0));
    const claims = JSON.parse(new TextDecoder().decode(bytes));
    const rights: Rights = claims.iss === undefined ? claims : rightsByRoles(claims);
    const admin = rights.admin === true;
    const mayWrite = matcherOf(admin ? ["*"] : rights.write);
    const mayManage = matcherOf(admin ? ["*"] : rights.manage);
    const mayCreate = admin || Boolean(rights.create?.length);
    const subject = String(claims.sub);
    const name = (typeof claims.name === "string" && claims.name) || subject;
    return { token, subject, name, expiry: claims.exp, admin, mayWrite, mayManage, mayCreate };
  } catch {
    return undefined;
  }
}
