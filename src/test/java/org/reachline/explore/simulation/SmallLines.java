package org.reachline.explore.simulation;

import java.util.SplittableRandom;
import java.util.StringJoiner;
import org.reachline.model.task.Task;
import org.reachline.testing.Models;

/** Seeded production lines: timed stations with buffers between them, which have hundreds of markings. */
final class SmallLines {
    private SmallLines() {}

    static Task task(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        StringJoiner places = new StringJoiner(", ", "place ", "\n");
        StringBuilder transitions = new StringBuilder();
        int stations = random.nextInt(3, 5);
        for (int station = 0; station < stations; station++) {
            int least = random.nextInt(3);
            places.add("idle#=1, busy#, part#, room#=%d"
                    .formatted(random.nextInt(1, stations == 3 ? 4 : 3))
                    .replace("#", "" + station));
            transitions.append("""
                    transition load# : idle#%s -> busy#%s
                    transition finish# : busy#[%d, %s] + room# -> idle# + part#
                    """.formatted(
                            station == 0 ? "" : " + part" + (station - 1),
                            station == 0 ? "" : " + room" + (station - 1),
                            least,
                            random.nextInt(4) == 0 ? least + 3 : "inf")
                    .replace("#", "" + station));
        }
        return Task.of(Models.parse(
                """
                module Line {
                  %s%s
                  transition ship : part#[%d, inf] -> room#
                }
                configuration Plant {
                  instance line : Line
                  invariant flowing : not (line.busy0 and line.busy1 and line.part#)
                }
                """.formatted(places, transitions, random.nextInt(1, 4)).replace("#", "" + (stations - 1))));
    }
}
