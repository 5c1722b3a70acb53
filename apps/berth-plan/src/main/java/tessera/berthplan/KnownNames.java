package tessera.berthplan;

import static tessera.berthplan.CsvTable.quoted;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.app.BadInputException;

/** A plan's ids, berths, cranes or fields, by the ways in which a table may spell them. */
final class KnownNames {
  private final Set<String> names = new LinkedHashSet<>();
  private final Map<String, Set<String>> byReading = new HashMap<>();

  KnownNames(Collection<Utf8Text> known) {
    for (Utf8Text text : known) {
      String name = text.toString();
      names.add(name);
      for (String reading : readingsOf(name)) {
        byReading.computeIfAbsent(reading, unused -> new LinkedHashSet<>()).add(name);
      }
    }
  }

  private static List<String> readingsOf(String name) {
    return SpreadsheetValues.readingsOf(name).stream()
        .map(it -> it.toLowerCase(Locale.ROOT))
        .sorted()
        .toList();
  }

  /** Returns whether a spreadsheet could turn it into another of the names, as 01 into 1. */
  boolean isMistakable(String name) {
    return SpreadsheetValues.isRestorable(name) && namesLike(name).size() > 1;
  }

  private Set<String> namesLike(String text) {
    var alike = new LinkedHashSet<String>();
    for (String reading : readingsOf(text)) {
      byReading.getOrDefault(reading, Set.of()).stream().limit(3).forEach(alike::add);
    }
    return alike;
  }

  /** Returns the name that a cell spells exactly, if any. */
  @Nullable String exactly(String cell) {
    String text = CsvEscapes.unescaped(cell);
    return names.contains(text) ? text : names.contains(cell) ? cell : null;
  }

  /**
   * Returns the known name that a cell stands for, or else the new one that it gives.
   *
   * @param taken the names that other cells spell exactly, so that this one cannot mean them
   */
  String meantBy(String what, String cell, Set<String> taken) {
    String exact = exactly(cell);
    String text = CsvEscapes.unescaped(cell);
    if (exact != null || CsvEscapes.isMarked(cell)) {
      return exact != null ? exact : text;
    }
    Set<String> alike = namesLike(text);
    if (alike.isEmpty() && text.startsWith("'")) {
      // The space at the end of a marked name has been lost.
      alike = namesLike(text.substring(1));
      alike.removeIf(name -> !CsvEscapes.hasOuterSpace(name));
    }
    alike.removeAll(taken);
    if (alike.size() > 1) {
      throw new BadInputException(
          "the %s %s could be '%s'".formatted(what, quoted(cell), String.join("' or '", alike)));
    }
    // Spaces at the ends of a new name count only if an export has written it.
    String unknown = cell.startsWith("'") ? text : CsvCells.stripped(text);
    return alike.isEmpty() ? unknown : alike.iterator().next();
  }

  boolean has(String name) {
    return names.contains(name);
  }
}
