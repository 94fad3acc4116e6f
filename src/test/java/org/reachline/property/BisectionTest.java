package org.reachline.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BisectionTest {
    @Test
    void noGuessChangesTheAnswer() {
        for (long answer = 0; answer <= 9; answer++) {
            long largest = answer;
            for (long guess = 0; guess < 144; guess++) {
                List<Long> guesses = List.of(guess / 12, Long.MAX_VALUE, guess % 12);
                assertThat(Bisection.largest(0, 9, number -> number <= largest, guesses))
                        .isEqualTo(answer);
            }
        }
    }

    @Test
    void aRightGuessIsConfirmedByTwoTests() {
        List<Long> tested = new ArrayList<>();

        long answer = Bisection.largest(0, 1 << 20, number -> tested.add(number) && number <= 700, List.of(700L));

        assertThat(answer).isEqualTo(700);
        assertThat(tested).containsExactly(700L, 701L);
    }
}
