package org.lossmeter.simulation.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.lossmeter.ledger.node.LedgerNode;

/** Shows that the simulation can fail: it must detect each {@link Mutation}. */
class MutationTest {
  private static final int MAX_SEED_COUNT = 5_000;

  /** Few seeds expose these mutations, so their search starts at one that is known to. */
  private static final Map<Mutation, Long> FIRST_SEEDS =
      Map.of(
          Mutation.VOTE_WHILE_FENCED,
          701L,
          Mutation.MIX_EPOCHS,
          436L,
          Mutation.SKIP_RECOVERY_CONFIRMATION,
          1_209L);

  @ParameterizedTest
  @EnumSource
  void detectsMutation(Mutation mutation, @TempDir Path mutantDirectory) throws Exception {
    mutation.compileMutant(mutantDirectory);

    try (MutantLoader loader = new MutantLoader(mutantDirectory)) {
      Method runSeed =
          loader.loadClass(Simulation.class.getName()).getMethod("runSeed", long.class);
      String failure = findFirstViolation(runSeed, FIRST_SEEDS.getOrDefault(mutation, 0L));

      System.out.println(mutation + ": " + failure);
      assertThat(failure)
          .containsAnyOf(
              Arrays.stream(Invariant.values()).map(Invariant::name).toArray(String[]::new));
    }
  }

  private static String findFirstViolation(Method runSeed, long firstSeed)
      throws IllegalAccessException {
    for (long seed = firstSeed; seed < firstSeed + MAX_SEED_COUNT; seed++) {
      try {
        runSeed.invoke(null, seed);
      } catch (InvocationTargetException e) {
        // Only an invariant counts as detection, not an exception of the production code.
        if (e.getCause().getCause() instanceof AssertionError) {
          return e.getCause().getMessage();
        }
      }
    }
    return "No failure in " + MAX_SEED_COUNT + " seeds";
  }

  /** Loads its own copy of the ledger's classes, preferring those in the mutant directory. */
  private static final class MutantLoader extends URLClassLoader {
    MutantLoader(Path mutantDirectory) throws IOException {
      super(
          new URL[] {
            mutantDirectory.toUri().toURL(),
            getLocation(LedgerNode.class),
            getLocation(Simulation.class)
          },
          MutationTest.class.getClassLoader());
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      if (!name.startsWith("org.lossmeter.ledger.")
          && !name.startsWith(Simulation.class.getPackageName())) {
        return super.loadClass(name, resolve);
      }
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }

    private static URL getLocation(Class<?> type) {
      return type.getProtectionDomain().getCodeSource().getLocation();
    }
  }
}
