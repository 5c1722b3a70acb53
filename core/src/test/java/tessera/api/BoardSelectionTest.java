package tessera.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;

class BoardSelectionTest {
  @Property
  void theMatcherSelectsTheSameBoards(
      @ForAll @Size(max = 6) List<@Chars({'a', 'b', '*'}) @StringLength(max = 4) String> rights,
      @ForAll @Chars({'a', 'b'}) @StringLength(min = 1, max = 4) String board) {
    var selection = new BoardSelection("*", BoardSelection.Part.WHOLE, rights);

    assertThat(selection.matcher().test(board)).isEqualTo(selection.includes(board));
  }
}
