package tessera.berthplan;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The names of fields and operations, recognised in JSON without making a string. */
enum Word {
  OP("op"),
  BOOK("book"),
  AMEND("amend"),
  CANCEL("cancel"),
  EQUIP("equip"),
  CALL("call"),
  SET("set"),
  ID("id"),
  IF_VERSION("ifVersion"),
  VESSEL("vessel"),
  VERSION("version"),
  BERTH("berth"),
  CRANES("cranes"),
  START("start"),
  END("end"),
  NOTE("note"),
  BERTHS("berths"),
  CALLS("calls"),
  ADD_BERTHS("addBerths"),
  REMOVE_BERTHS("removeBerths"),
  ADD_CRANES("addCranes"),
  REMOVE_CRANES("removeCranes");

  private static final Word[][] BY_SKETCH = new Word[128][];

  static {
    Arrays.setAll(
        BY_SKETCH,
        sketch ->
            Arrays.stream(values())
                .filter(word -> sketchOf(Text.of(word.spelling)) == sketch)
                .toArray(Word[]::new));
  }

  private final String spelling;

  Word(String spelling) {
    this.spelling = spelling;
  }

  static @Nullable Word find(byte[] json, int from, int length) {
    for (Word word : BY_SKETCH[sketchOf(new Text(json, from, length))]) {
      if (word.isAt(json, from, length)) {
        return word;
      }
    }
    return null;
  }

  private boolean isAt(byte[] json, int from, int length) {
    boolean same = length == spelling.length();
    for (int i = 0; same && i < length; i++) {
      same = json[from + i] == spelling.charAt(i);
    }
    return same;
  }

  /** The first letter and the length tell nearly all of them apart. */
  private static int sketchOf(Text text) {
    return (text.bytes()[text.from()] + 26 * text.length()) & (BY_SKETCH.length - 1);
  }

  @Override
  public String toString() {
    return spelling;
  }
}
