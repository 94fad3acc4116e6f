package org.reachline.model.language.expansion;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

/**
 * A model means what it would if all its short forms were written out. For other models, give
 * {@code -Dreachline.seed=FIRST -Dreachline.seeds=COUNT}.
 */
final class WrittenOutTest {
    @Test
    void aRandomModelMeansTheSameAsItsWrittenOutForm() {
        long first = Long.getLong("reachline.seed", 0);
        for (long seed = first; seed < first + Long.getLong("reachline.seeds", 150); seed++) {
            RandomShortForms.Pair pair = RandomShortForms.of(seed);
            assertThatCode(() -> Texts.assertSameMeaning(pair.shortForm(), pair.writtenOut()))
                    .as("seed %d:%n%s", seed, pair.shortForm())
                    .doesNotThrowAnyException();
        }
    }
}
