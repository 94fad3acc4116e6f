package org.reachline.proof;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Writes two or three tiny machines whose windows, guards and events race each other, in one mode or two. Events go only to later machines. */
public final class RandomRaces {
    private final Random random;
    private final StringBuilder text = new StringBuilder();
    private final List<Integer> sizes = new ArrayList<>();

    private RandomRaces(long seed) {
        random = new Random(Long.reverse(seed) ^ (seed * 0x9E3779B97F4A7C15L));
    }

    public static String text(long seed) {
        return new RandomRaces(seed).write();
    }

    private boolean oneIn(int cases) {
        return random.nextInt(cases) == 0;
    }

    private String any(String... some) {
        return some[random.nextInt(some.length)];
    }

    private String write() {
        text.append(oneIn(6) ? "firing concurrent\n" : "").append(oneIn(8) ? "timing earliest\n" : "");
        text.append("constant D = 0\nconstant TWO = 0\n");
        int machines = 2 + random.nextInt(2);
        for (int machine = 0; machine < machines; machine++) {
            addModule(machine);
        }
        boolean twoModes = random.nextBoolean();
        text.append(twoModes ? "mode Kind = One, Two(D = %d, TWO = 1)\n".formatted(random.nextInt(2)) : "");
        text.append("configuration Line").append(twoModes ? "[Kind]" : "").append(" {\n");
        for (int machine = 0; machine < machines; machine++) {
            addInstance(machine, machines);
        }
        text.append("}\n");
        if (twoModes) {
            addSwitch("forth : One -> Two");
            if (!oneIn(4)) {
                addSwitch("back : Two -> One");
            }
        }
        return text.toString();
    }

    private void addModule(int machine) {
        int places = 2 + random.nextInt(2);
        sizes.add(places);
        int tokens = oneIn(5) ? 2 + random.nextInt(2) : 1;
        int transitions = places + random.nextInt(3);
        text.append("module M%d {\n  input condition a, b  input %sevent e  input event f\n"
                .formatted(machine, machine > 0 && oneIn(2) ? "required " : ""));
        text.append("  output condition x = p%d  output condition y = p%d or p%d\n"
                .formatted(random.nextInt(places), random.nextInt(places), random.nextInt(places)));
        text.append("  output event u = t%d  output event v = t%d or t%d\n"
                .formatted(random.nextInt(transitions), random.nextInt(transitions), random.nextInt(transitions)));
        text.append("  place p0 = %d, p1%s\n".formatted(tokens, places > 2 ? ", p2" : ""));
        for (int index = 0; index < transitions; index++) {
            int from = index < places ? index : random.nextInt(places);
            int to = index < places ? (from + 1) % places : random.nextInt(places);
            boolean forced = machine > 0 && oneIn(3);
            String weight = tokens > 1 && oneIn(4) ? "2 * " : "";
            String second = tokens > 1 && oneIn(6) ? " + p" + (from + 1) % places : "";
            text.append("  %stransition t%d : %sp%d%s%s -> %sp%d%s%s%s\n"
                    .formatted(
                            !forced && oneIn(6) ? "anytime " : "",
                            index,
                            weight,
                            from,
                            forced && !oneIn(4) ? "" : window(),
                            second.isEmpty() ? "" : second + window(),
                            weight,
                            to,
                            second.isEmpty() ? "" : " + p" + (to + 1) % places,
                            random.nextBoolean()
                                    ? ""
                                    : " when " + any("a", "not a", "a", "not a", "b", "a and not b", "(a or b)"),
                            forced ? any(" on e", " on e", " on f", " on e or f", " on e and f") : ""));
        }
        text.append("}\n");
    }

    private String window() {
        int earliest = random.nextInt(4);
        String longer = oneIn(6) ? " + D" : "";
        return switch (random.nextInt(5)) {
            case 0 -> "";
            case 1, 2 -> "[%d%s, inf]".formatted(earliest, longer);
            default -> "[%d, %d%s]".formatted(earliest, earliest + random.nextInt(3), longer);
        };
    }

    private void addInstance(int machine, int machines) {
        text.append("  instance m%1$d : M%1$d\n".formatted(machine));
        for (String input : List.of("a", "b")) {
            String connection = "connect m%d.%s -> m%d.%s"
                    .formatted((machine + 1 + random.nextInt(machines - 1)) % machines, any("x", "y"), machine, input);
            text.append(
                    oneIn(6)
                            ? "  if TWO == %d { %s }\n".formatted(random.nextInt(2), connection)
                            : "  " + connection + "\n");
        }
        for (String input : machine == 0 ? List.<String>of() : List.of("e", "f")) {
            text.append(
                    "  connect m%d.%s -> m%d.%s\n".formatted(random.nextInt(machine), any("u", "v"), machine, input));
        }
    }

    private void addSwitch(String head) {
        int machine = random.nextInt(sizes.size());
        boolean urgent = oneIn(3);
        text.append("%sswitch %s%s%s\n"
                .formatted(
                        urgent ? "urgent " : "",
                        head,
                        urgent || !oneIn(4)
                                ? " when m%d.p%d".formatted(machine, random.nextInt(sizes.get(machine)))
                                : "",
                        any(
                                "",
                                " keep all restarting changed clocks",
                                " keep all restarting changed clocks",
                                " keep m0 restarting changed clocks")));
    }
}
