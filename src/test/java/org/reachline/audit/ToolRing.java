package org.reachline.audit;

import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A model without clocks: stations in a ring, each of which needs the tools on both its sides. They can deadlock. */
final class ToolRing {
    private static final double GROWTH_PER_STATION = 1 + Math.sqrt(2);

    private ToolRing() {}

    static String withAbout(long states) {
        int stations = (int) Math.round(Math.log((double) states) / Math.log(GROWTH_PER_STATION));
        return """
                module Ring {
                %s  invariant quiet : busy0 + busy2 + busy4 <= 2
                }
                configuration Only { instance ring : Ring }
                """.formatted(IntStream.range(0, stations)
                .mapToObj(index -> station(index, (index + 1) % stations))
                .collect(Collectors.joining()));
    }

    private static String station(int index, int next) {
        return """
                  place idle%1$d = 1, half%1$d, busy%1$d, tool%1$d = 1
                  transition take%1$d : idle%1$d + tool%1$d -> half%1$d
                  transition start%1$d : half%1$d + tool%2$d -> busy%1$d
                  transition end%1$d : busy%1$d -> idle%1$d + tool%1$d + tool%2$d
                """.formatted(index, next);
    }
}
