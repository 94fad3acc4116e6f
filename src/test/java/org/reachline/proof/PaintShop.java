package org.reachline.proof;

/** Parts of lines that are far too large to count. One unit is a millisecond. */
final class PaintShop {
    private static final String MODULES = """
            module Tool(time) { input event go  output condition parked = off  place off = 1, working
              transition begin : off -> working on go  transition end : working[time, time + 450] -> off }
            module Sequence { input condition waiting, parked  input event fetched  output event fetch = enter  output condition painted = dry
              place free = 1, wet, dry  transition enter : free -> wet when waiting
              transition cure : wet -> dry when parked  transition leave : dry -> free on fetched }
            module Booth(time) { input condition waiting  input event fetched  output event fetch = seq.fetch  output condition painted = seq.painted
              instance seq : Sequence  instance gun : Tool(time)
              connect waiting -> seq.waiting  connect fetched -> seq.fetched  connect seq.fetch -> gun.go  connect gun.parked -> seq.parked }
            module Loader { input event fetched  output condition painted = hung  place bare = 1, hung
              transition hang : bare[1300, 2100] -> hung  transition leave : hung -> bare on fetched }
            module Unloader { input condition waiting  output event fetch = enter  output condition clear = free  place free = 1, lifting
              transition enter : free -> lifting when waiting  transition put_down : lifting[2200, 3100] -> free }
            module Robot(time) { place home = 1, out, back
              transition reach : home[1500, 2400] -> out  transition turn : out[time, time + 600] -> back  transition park : back[800, 1700] -> home }
            """;

    private PaintShop() {}

    static String model(String rest) {
        return MODULES + rest;
    }

    /** Declares robots that each run by themselves. */
    static String robots(int count) {
        return "instance robot[k in 1..%d] : Robot(5000 + 131 * k)\n".formatted(count);
    }

    /** Declares booths in a row, from {@code booth1} on, which fetch their bodies from an instance. */
    static String booths(String source, int count) {
        StringBuilder text = new StringBuilder();
        for (int booth = 1; booth <= count; booth++) {
            text.append("instance booth%d : Booth(%d)\n".formatted(booth, 800 + 191 * booth))
                    .append(feeds(booth == 1 ? source : "booth" + (booth - 1), "booth" + booth));
        }
        return text.toString();
    }

    static String feeds(String giver, String taker) {
        return "connect %1$s.painted -> %2$s.waiting  connect %2$s.fetch -> %1$s.fetched\n".formatted(giver, taker);
    }
}
