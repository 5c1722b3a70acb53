package tessera.server.formats;

import java.util.HexFormat;
import java.util.List;

/**
 * One format's specimen, as a line of the golden file.
 *
 * @param medium {@code wire}, {@code disk} or {@code both}
 * @param name only for people, so that a class may be renamed
 */
record Sample(String medium, String name, String content) {
  private static final List<String> ONLY_SENT =
      List.of("tessera.link.", "tessera.liveness.", "tessera.routing.", "tessera.presence.");

  static Sample of(String className, String content) {
    String medium =
        className.startsWith("tessera.log.")
            ? "disk"
            : ONLY_SENT.stream().anyMatch(className::startsWith) || isGroupMessage(className)
                ? "wire"
                : "both";
    return new Sample(medium, className.replace("tessera.", ""), content);
  }

  static Sample of(String className, byte[] bytes) {
    return of(className, "0x" + HexFormat.of().formatHex(bytes));
  }

  static Sample parse(String line) {
    String[] words = line.split(" ", 3);
    return new Sample(words[0], words[1], words[2]);
  }

  String line() {
    return String.join(" ", medium, name, content);
  }

  boolean isOn(String wanted) {
    return medium.equals(wanted) || medium.equals("both");
  }

  private static boolean isGroupMessage(String className) {
    return className.matches("tessera\\.group\\.message\\.(\\w+Message|MemberStatus)\\b.*");
  }
}
