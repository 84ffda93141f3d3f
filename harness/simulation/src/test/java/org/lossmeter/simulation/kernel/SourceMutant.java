package org.lossmeter.simulation.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import javax.tools.ToolProvider;
import org.junit.platform.commons.support.ReflectionSupport;

/** A deliberate bug: one piece of text is replaced in the source file of a production class. */
public record SourceMutant(String module, String className, String original, String replacement) {
  private static final String PROJECT_PACKAGE = "org.lossmeter.";

  public record Violation(long seed, String message) {}

  /**
   * Calls the static method {@code runSeed} of {@code simulation} with this bug in place. Returns
   * the first failure that meets {@code condition}.
   */
  public Optional<Violation> findViolation(
      Class<?> simulation, LongStream seeds, Predicate<Throwable> condition, Path outputDirectory)
      throws IOException, ReflectiveOperationException {
    compileClass(outputDirectory);
    try (MutantLoader loader = new MutantLoader(outputDirectory)) {
      Method runSeed =
          loader.loadClass(simulation.getName()).getDeclaredMethod("runSeed", long.class);
      runSeed.setAccessible(true);
      for (long seed : seeds.toArray()) {
        try {
          runSeed.invoke(null, seed);
        } catch (InvocationTargetException e) {
          if (condition.test(e.getCause())) {
            return Optional.of(new Violation(seed, e.getCause().getMessage()));
          }
        }
      }
    }
    return Optional.empty();
  }

  /** Runs the test {@code methodName} with this bug in place, and returns its failure. */
  public Optional<Throwable> findTestFailure(
      Class<?> testClass, String methodName, Path outputDirectory)
      throws IOException, ReflectiveOperationException {
    compileClass(outputDirectory);
    try (MutantLoader loader = new MutantLoader(outputDirectory)) {
      Class<?> loaded = loader.loadClass(testClass.getName());
      ReflectionSupport.invokeMethod(
          loaded.getDeclaredMethod(methodName), ReflectionSupport.newInstance(loaded));
      return Optional.empty();
    } catch (AssertionError failure) {
      return Optional.of(failure);
    }
  }

  /** Adds this bug to {@code outputDirectory}, where another mutant's test then meets both. */
  public void compileClass(Path outputDirectory) throws IOException {
    Path sourceFile =
        Path.of(
            "../..",
            module,
            "src/main/java",
            (PROJECT_PACKAGE + className).replace('.', '/') + ".java");
    String source = Files.readString(sourceFile);
    assertThat(source).containsOnlyOnce(original);
    Path mutantFile = outputDirectory.resolve(sourceFile.getFileName());
    Files.writeString(mutantFile, source.replace(original, replacement));
    String[] arguments = {
      "-proc:none", "-parameters", "-d", outputDirectory.toString(), mutantFile.toString()
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
  }

  /** Loads its own copy of the project's classes, preferring those in the mutant directory. */
  private static final class MutantLoader extends URLClassLoader {
    MutantLoader(Path mutantDirectory) throws IOException {
      super(new URL[] {mutantDirectory.toUri().toURL()}, SourceMutant.class.getClassLoader());
      for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
        addURL(Path.of(entry).toUri().toURL());
      }
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      if (!name.startsWith(PROJECT_PACKAGE)) {
        return super.loadClass(name, resolve);
      }
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }
}
