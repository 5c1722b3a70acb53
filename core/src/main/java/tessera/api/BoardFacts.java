package tessera.api;

import java.util.Map;
import tessera.base.Decoder;
import tessera.base.Encoder;

/** What a read tells of a board beside its state. */
public record BoardFacts(String app, Map<String, String> labels) {
  static BoardFacts read(Decoder in) {
    return new BoardFacts(in.string(), BoardMarks.readLabels(in));
  }

  void write(Encoder out) {
    BoardMarks.writeLabels(labels, out.string(app));
  }
}
