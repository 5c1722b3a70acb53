package tessera.server.apps;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import tessera.app.SelfCheckingState;
import tessera.app.SizedState;
import tessera.app.State;
import tessera.app.VersionedState;

/**
 * Tells from a jar's code whether a state that is no {@link VersionedState} may keep {@code seq}.
 * Running the app cannot show that, since the first edit that does so may be one that a loss puts
 * in doubt. The answer errs towards yes.
 */
final class SeqUse extends ClassVisitor {
  /** The local variable of {@code seq} in {@code State.apply} and in {@code Hold.apply}. */
  private static final Map<String, Integer> SEQ_SLOTS =
      Map.of("apply([BJ)Ljava/util/Optional;", 2, "apply(J)V", 1);

  private static final List<Class<?>> STATES =
      List.of(State.class, SelfCheckingState.class, SizedState.class);

  private final Set<String> files;
  private final Map<String, List<String>> supertypes = new HashMap<>();
  private final List<String> concreteClasses = new ArrayList<>();

  /** How often an {@code apply} loads its {@code seq}, other than to pass it to another. */
  private int reads;

  private SeqUse(Set<String> files) {
    super(Opcodes.ASM9);
    this.files = files;
  }

  static boolean isUndeclaredIn(Map<String, byte[]> jar) {
    var use = new SeqUse(jar.keySet());
    for (Map.Entry<String, byte[]> file : jar.entrySet()) {
      // The loader ignores the classes under META-INF, which may be for a later Java.
      if (file.getKey().endsWith(".class") && !file.getKey().startsWith("META-INF/")) {
        try {
          new ClassReader(file.getValue()).accept(use, ClassReader.SKIP_DEBUG);
        } catch (RuntimeException unreadable) {
          return true;
        }
      }
    }
    return use.reads > 0 && use.concreteClasses.stream().anyMatch(use::isPlainState);
  }

  private boolean isPlainState(String name) {
    var all = new HashSet<String>();
    addWithSupertypes(name, all);
    return STATES.stream().map(Type::getInternalName).anyMatch(all::contains)
        && !all.contains(Type.getInternalName(VersionedState.class));
  }

  private void addWithSupertypes(String name, Set<String> all) {
    if (all.add(name)) {
      supertypes.getOrDefault(name, List.of()).forEach(each -> addWithSupertypes(each, all));
    }
  }

  @Override
  public void visit(
      int version,
      int access,
      String name,
      @Nullable String signature,
      @Nullable String superName,
      String[] interfaces) {
    var direct = new ArrayList<>(List.of(interfaces));
    if (superName != null) {
      direct.add(superName);
    }
    supertypes.put(name, direct);
    if ((access & Opcodes.ACC_ABSTRACT) == 0) {
      concreteClasses.add(name);
    }
  }

  @Override
  public @Nullable MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    Integer slot = SEQ_SLOTS.get(name + descriptor);
    return slot == null || (access & Opcodes.ACC_STATIC) != 0 ? null : new Apply(slot);
  }

  /**
   * Counts the loads of {@code seq}. One that is followed at once by a call of the jar's own {@code
   * apply} is that call's last argument, and the callee is examined in its turn.
   */
  private final class Apply extends MethodVisitor {
    private final int slot;
    private boolean isJustLoaded;

    Apply(int slot) {
      super(Opcodes.ASM9);
      this.slot = slot;
    }

    @Override
    public void visitVarInsn(int opcode, int variable) {
      isJustLoaded = opcode == Opcodes.LLOAD && variable == slot;
      reads += isJustLoaded ? 1 : 0;
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String descriptor, boolean isInterface) {
      if (isJustLoaded
          && opcode != Opcodes.INVOKESTATIC
          && SEQ_SLOTS.containsKey(name + descriptor)
          && files.contains(owner + ".class")) {
        reads--;
      }
      isJustLoaded = false;
    }

    // The other instructions that can take a long from the stack follow.

    @Override
    public void visitInsn(int opcode) {
      isJustLoaded = false;
    }

    @Override
    public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
      isJustLoaded = false;
    }

    @Override
    public void visitInvokeDynamicInsn(
        String name, String descriptor, Handle method, Object... arguments) {
      isJustLoaded = false;
    }
  }
}
