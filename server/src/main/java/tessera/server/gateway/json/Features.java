package tessera.server.gateway.json;

import java.util.List;
import tessera.base.Formats;

/** The features that a client cannot take for granted, which {@code GET /v1/cluster} lists. */
final class Features {
  /** It is active from this format on. */
  private record Feature(String name, int format) {}

  private static final List<Feature> ALL =
      List.of(
          new Feature("follows", 0),
          new Feature("unknown_field", 0),
          new Feature("past", Formats.BASES),
          new Feature("diffs", Formats.BASES),
          new Feature("ifSeq", Formats.SEQ_GUARDS),
          new Feature("labels", Formats.BOARD_MARKS),
          new Feature("undelete", Formats.BOARD_MARKS),
          new Feature("changes", Formats.BOARD_MARKS),
          new Feature("listing", Formats.BOARD_MARKS),
          new Feature("search", Formats.BOARD_MARKS),
          new Feature("revocation", 0),
          new Feature("quotas", Formats.BOARD_MARKS),
          new Feature("revisions", Formats.REVISIONS));

  private Features() {}

  static List<String> activeIn(int format) {
    return ALL.stream().filter(it -> it.format <= format).map(Feature::name).toList();
  }
}
