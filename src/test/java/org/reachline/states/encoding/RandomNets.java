package org.reachline.states.encoding;

import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.reachline.model.task.Task;
import org.reachline.testing.Models;

/** Seeded place/transition nets with weights, loops and tests. No transition puts more tokens than it takes. */
final class RandomNets {
    private RandomNets() {}

    static Task task(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int places = 2 + random.nextInt(9);
        int mostTokens = 1 + random.nextInt(3);
        StringBuilder text = new StringBuilder("module N {\n");
        for (int place = 0; place < places; place++) {
            text.append("place p%d = %d\n".formatted(place, place < 4 ? random.nextInt(mostTokens + 1) : 0));
        }
        int transitions = random.nextInt(8) == 0 ? 70 : 2 + random.nextInt(2 * places);
        for (int transition = 0; transition < transitions; transition++) {
            int taken = 1 + random.nextInt(2);
            int put = random.nextInt(6) == 0 ? taken - 1 : taken;
            String inputs = arcs(random, places, taken);
            String outputs = arcs(random, places, put);
            if (put == taken && random.nextInt(4) == 0) {
                text.append("transition undo%d : %s -> %s\n".formatted(transition, outputs, inputs));
            }
            text.append("transition t%d : %s -> %s".formatted(transition, inputs, outputs));
            if (random.nextInt(4) == 0) {
                text.append(" when p%d %s %d"
                        .formatted(random.nextInt(places), random.nextBoolean() ? "<" : ">=", 1 + random.nextInt(3)));
            }
            text.append('\n');
        }
        text.append("invariant low : p%d + p%d <= %d }\n"
                .formatted(random.nextInt(places), random.nextInt(places), random.nextInt(6)));
        return Task.of(Models.parse(text + "configuration C { instance n : N }"));
    }

    private static String arcs(SplittableRandom random, int places, int tokens) {
        SortedMap<Integer, Integer> weights = new TreeMap<>();
        random.ints(tokens, 0, places).forEach(place -> weights.merge(place, 1, Integer::sum));
        return weights.entrySet().stream()
                .map(arc -> arc.getValue() + " * p" + arc.getKey())
                .collect(Collectors.joining(" + "));
    }
}
