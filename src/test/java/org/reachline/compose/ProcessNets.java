package org.reachline.compose;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Plain nets of processes that move in step, in which most places are exclusive and a few only nearly so. */
final class ProcessNets {
    private ProcessNets() {}

    static String random(SplittableRandom random) {
        int processes = random.nextInt(3, 5);
        int length = random.nextInt(3, 5);
        StringBuilder text = new StringBuilder("module Net {\n");
        for (int process = 0; process < processes; process++) {
            for (int step = 0; step < length; step++) {
                int tokens = step > 0 ? 0 : new int[] {0, 2, 1, 1, 1, 1, 1, 1, 1, 1}[random.nextInt(10)];
                text.append("place p%d_%d = %d\n".formatted(process, step, tokens));
            }
        }
        for (int transition = 0; transition < 3 * processes * length; transition++) {
            List<String> takes = new ArrayList<>();
            List<String> puts = new ArrayList<>();
            for (int process = 0; process < processes; process++) {
                if (process == transition % processes || random.nextInt(4) == 0) {
                    // Now and then a process is started, or ends.
                    int oddity = random.nextInt(50);
                    if (oddity != 0) {
                        takes.add("p%d_%d".formatted(process, transition / processes % length));
                    }
                    if (oddity != 1) {
                        puts.add("p%d_%d".formatted(process, random.nextInt(length)));
                    }
                }
            }
            String test = random.nextInt(4) > 0
                    ? ""
                    : "when p%d_%d %s 1"
                            .formatted(
                                    random.nextInt(processes),
                                    random.nextInt(length),
                                    random.nextBoolean() ? "<" : ">=");
            text.append("transition t%d : %s -> %s %s\n"
                    .formatted(transition, String.join(" + ", takes), String.join(" + ", puts), test));
        }
        return text + "invariant apart : p0_1 + p1_1 <= 1 }\nconfiguration C { instance net : Net }";
    }
}
