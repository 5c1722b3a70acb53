export function Fleet(_: any) {
  return null;
}
