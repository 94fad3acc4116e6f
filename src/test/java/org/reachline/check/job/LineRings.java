package org.reachline.check.job;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** Seeded firms of a few small lines, which hand over to each other in a ring with shortcuts. Each revision edits one line. */
final class LineRings {
    private static final List<String> INTERVALS = List.of("", "[1, inf]", "[1, inf]", "[2, inf]", "[0, 2]", "[1, 3]");

    private LineRings() {}

    static String text(long seed, int revision) {
        SplittableRandom random = new SplittableRandom(seed);
        long[] lines = random.longs(random.nextInt(2, 6)).toArray();
        SplittableRandom edits = random.split();
        for (int edit = 0; edit < revision; edit++) {
            lines[edits.nextInt(lines.length)] = edits.nextLong();
        }
        StringBuilder text =
                new StringBuilder("initial L0 module Belt { place a = 1, b  transition t : a[1, 2] -> b }\n");
        for (int line = 0; line < lines.length; line++) {
            text.append(line(line, lines.length, new SplittableRandom(lines[line])));
        }
        return text.toString();
    }

    private static String line(int line, int lines, SplittableRandom random) {
        Supplier<String> interval = () -> INTERVALS.get(random.nextInt(INTERVALS.size()));
        boolean fault = random.nextInt(4) == 0;
        StringBuilder text = new StringBuilder("""
                module M%1$s { place p0 = 1, p1, p2, p3
                  transition t0 : p0%2$s -> p1  transition t1 : p1%3$s -> p2  transition t2 : p2%4$s -> p%5$s
                  %6$s transition t3 : p%7$s%8$s -> p%9$s }
                configuration L%1$s { instance m : M%1$s  instance belt : Belt }
                """.formatted(
                        line,
                        interval.get(),
                        interval.get(),
                        interval.get(),
                        random.nextInt(5) == 0 ? 3 : 0,
                        fault ? "anytime" : "",
                        random.nextInt(4),
                        fault ? "" : interval.get(),
                        random.nextInt(4)));
        for (int exit = random.nextInt(3) == 0 ? 1 : 0; exit >= 0; exit--) {
            text.append("%s switch s%s_%s : L%2$s -> L%s when m.p%s %s\n"
                    .formatted(
                            random.nextInt(3) == 0 ? "urgent" : "",
                            line,
                            exit,
                            exit == 0 ? (line + 1) % lines : random.nextInt(lines),
                            random.nextInt(9) % 4,
                            random.nextInt(7) == 0 ? "keep belt" : ""));
        }
        return text.toString();
    }
}
