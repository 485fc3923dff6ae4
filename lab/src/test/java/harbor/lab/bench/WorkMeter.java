package harbor.lab.bench;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Counts the work of the room module, the same on any machine and under any load. It loads that
 * module afresh, with a call to {@link Steps#add} at the start of each method and at the end of
 * each loop. So the code that ships has no counters, and no loop can be forgotten.
 */
final class WorkMeter extends ClassLoader {
  /** Each meter has its own copy of this class, and so its own count. */
  public static final class Steps {
    private static long count;
    private static long limit = Long.MAX_VALUE;
    private static String task = "";

    private Steps() {}

    public static void add(int steps) {
      count += steps;
      if (count <= limit) return;
      long exceeded = limit;
      limit = Long.MAX_VALUE;
      throw new AssertionError(task + " took more than " + exceeded + " steps");
    }

    /** Returns the steps that the work took. It is cut short if it goes over the limit. */
    static long of(String name, long stepsMax, Runnable work) {
      task = name;
      count = 0;
      limit = stepsMax;
      work.run();
      limit = Long.MAX_VALUE;
      return count;
    }
  }

  WorkMeter() {
    super(WorkMeter.class.getClassLoader());
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("harbor.")) return super.loadClass(name, resolve);
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) return loaded;
    try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) throw new ClassNotFoundException(name);
      byte[] code = isMetered(name) ? metered(in.readAllBytes()) : in.readAllBytes();
      return defineClass(name, code, 0, code.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Not the value types, nor the store in memory, which stands in for a database. */
  private static boolean isMetered(String name) {
    return name.startsWith("harbor.room.")
        && !name.matches(".*\\.(event|identity|wire)\\..*")
        && !name.matches(
            ".*\\.(MemoryEventStore|SortedEvents|HintTable|RoomIndex|WaitingEvents|Placed|OrderKey).*");
  }

  private static byte[] metered(byte[] code) {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    ClassVisitor visitor =
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] exceptions) {
            return new Counting(super.visitMethod(access, name, descriptor, signature, exceptions));
          }
        };
    new ClassReader(code).accept(visitor, 0);
    return writer.toByteArray();
  }

  private static final class Counting extends MethodVisitor {
    private final Set<Label> behind = new HashSet<>();

    Counting(MethodVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public void visitCode() {
      super.visitCode();
      count();
    }

    @Override
    public void visitLabel(Label label) {
      behind.add(label);
      super.visitLabel(label);
    }

    @Override
    public void visitJumpInsn(int opcode, Label label) {
      if (behind.contains(label)) count();
      super.visitJumpInsn(opcode, label);
    }

    private void count() {
      String owner = Steps.class.getName().replace('.', '/');
      super.visitInsn(Opcodes.ICONST_1);
      super.visitMethodInsn(Opcodes.INVOKESTATIC, owner, "add", "(I)V", false);
    }
  }
}
