package org.reachline.proof;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.testing.Dice;

/** Writes a few users of a lock or a gantry that grants in any order. Their pauses are about as long as a round of the others, and switches may cut them short. */
final class RandomArbiters {
    private static final int MOST_STATES = 6_000;

    private final Dice dice;
    private final int users;

    private RandomArbiters(Dice dice) {
        this.dice = dice;
        users = dice.chance(0.3) ? 2 : 3;
    }

    static String text(long seed) {
        return RandomStationLines.firstUsable(seed, MOST_STATES, dice -> new RandomArbiters(dice).line());
    }

    private String line() {
        boolean isGantry = dice.chance(0.4);
        boolean local = dice.chance(0.7);
        String properties = IntStream.rangeClosed(1, users)
                .mapToObj(user -> "property p%d : %s within 40\n"
                        .formatted(
                                user,
                                dice.of(
                                                "u%1$d.asking leads to u%1$d.using",
                                                "u%1$d.ask leads to u%1$d.finish",
                                                "u%1$d.finish leads to u%1$d.finish",
                                                "u%1$d.ask leads to u%1$d.ask")
                                        .formatted(user)))
                .collect(Collectors.joining());
        return dice.of("", "", "firing concurrent\n")
                + """
                constant LESS = 0
                mode Pace = A, B(LESS = %d)
                module User(hold, pause, early) { input condition granted  input event served  output condition request = %s
                  place resting = 1 - early, asking = early, using
                  transition ask : resting[pause, pause + %d] -> asking  transition begin : asking -> using %s
                  transition finish : using[hold, hold + %d] -> resting }
                module Lock(users) { input condition request[1..users]  place free = 1
                  for k in 1..users { output condition grant[k] = owner[k]  output event served[k] = back[k]  place owner[k]
                    transition give[k] : free%s -> owner[k] when request[k]
                    transition back[k] : %s } }
                configuration Line[Pace] { instance lock : Lock(%d)
                """.formatted(
                                dice.between(0, 2),
                                isGantry ? "asking" : "asking or using",
                                dice.between(0, 1),
                                isGantry ? "on served" : "when granted",
                                dice.between(0, 1),
                                dice.of("", "[1, inf]"),
                                isGantry ? "owner[k][1 + k mod 2, 2] -> free" : "owner[k] -> free when not request[k]",
                                users)
                + IntStream.rangeClosed(1, users).mapToObj(this::user).collect(Collectors.joining())
                + (local ? properties + "}\n" : "}\n" + properties)
                + (dice.chance(0.5)
                        ? change("there : A -> B") + (dice.chance(0.5) ? change("back : B -> A") : "")
                        : "");
    }

    private String user(int index) {
        return """
                instance u%1$d : User(%2$d, %3$d - LESS, %4$d)  connect u%1$d.request -> lock.request[%1$d]
                connect lock.grant[%1$d] -> u%1$d.granted  connect lock.served[%1$d] -> u%1$d.served
                """.formatted(index, dice.between(1, 2), dice.between(2, 8), dice.between(0, 1));
    }

    private String change(String heading) {
        return "switch %s %s %s\n"
                .formatted(
                        heading,
                        dice.of("", "when lock.free", "when u2.resting"),
                        dice.of(
                                "",
                                "keep all restarting changed clocks",
                                "keep lock, u1 restarting changed clocks",
                                "keep u1, u2 restarting changed clocks"));
    }
}
