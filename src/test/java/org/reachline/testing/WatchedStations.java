package org.reachline.testing;

import com.google.common.collect.Lists;
import java.util.List;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Task;

/**
 * Seeded lines with a station whose responses mostly follow from its own modules. Its neighbour and the switches sometimes delay
 * them, hurry them, or keep them away for ever.
 */
public final class WatchedStations {
    private static final List<String> GUARDS = List.of("", "", "", "", "", "when may", "when not may");
    private static final List<String> WINDOWS = List.of("[1, 2]", "[1, inf]", "[2, 3]", "[0, 2]", "");
    private static final List<String> KEEPS =
            List.of("keep m, c, n", "keep m, c, n", "keep all", "keep m, c", "keep n");
    private static final List<String> OPENINGS = List.of(
            "c.ready", "c.ready and n.up", "n.down", "not n.down and c.alarm", "c.ready or n.down", "m.working");

    private WatchedStations() {}

    public static Task task(long seed) {
        Dice dice = new Dice(31 * seed + 7);
        String text = """
        %s
        module Machine(time) { input event start, clear  input condition may  output event done = finish
          place idle = 1, working, jammed
          transition begin : idle -> working %s on start
          transition finish : working[1, time] -> idle %s
          anytime transition jam : working -> jammed %s
          transition unjam : jammed -> idle on clear }
        module Control(time) { input event done, poke  input condition may
          output event started = load  output event mended = mend  output condition calm = ready
          place ready = 1, watching, alarm
          transition load : ready%s -> watching %s
          transition confirm : watching -> ready on done
          transition time_out : watching[time, inf] -> alarm %s
          transition restart : watching -> watching on poke
          transition mend : alarm[1, 2] -> ready %s }
        module Neighbour { input condition calm  output condition ok = up  output event fell = fall
          place up = 1, down
          %s transition fall : up%s -> down %s
          transition rise : down%s -> up }
        configuration A { instance m : Machine(2)  instance c : Control(%s)  instance n : Neighbour
          connect c.started -> m.start  connect c.mended -> m.clear  connect m.done -> c.done
          connect n.ok -> m.may, c.may  connect c.calm -> n.calm %s }
        configuration B extends A { instance c : Control(%s) }
        initial A
        %s switch ab : A -> B when %s %s
        %s switch ba : B -> A when %s %s
        property cycle : m.working leads to c.ready or c.alarm
        property seen : m.jammed and c.watching leads to c.alarm within %s
        property back : not c.ready leads to c.ready or in B within 9
        property rises : n.down leads to n.up within 3
        """.formatted(
                        dice.of(List.of("", "", "", "firing concurrent", "timing earliest")),
                        dice.of(GUARDS),
                        dice.of(GUARDS),
                        dice.of(GUARDS),
                        dice.of(WINDOWS),
                        dice.of(GUARDS),
                        dice.of(GUARDS),
                        dice.of(GUARDS),
                        dice.of(List.of("", "anytime")),
                        dice.of(WINDOWS),
                        dice.of(List.of("", "when calm", "when not calm")),
                        dice.of(WINDOWS),
                        dice.between(2, 4),
                        dice.chance(0.1) ? "connect n.fell -> c.poke" : "",
                        dice.between(2, 4),
                        dice.chance(0.2) ? "urgent" : "",
                        dice.of(OPENINGS),
                        dice.of(KEEPS),
                        dice.chance(0.2) ? "urgent" : "",
                        dice.of(OPENINGS),
                        dice.of(KEEPS),
                        dice.between(3, 9));
        ParsedModel parsed = ModelReader.parse(Models.sources(text));
        return new Task(
                parsed.model(),
                List.of(parsed.model().initial()),
                false,
                List.copyOf(Lists.transform(parsed.properties(), Property::claim)));
    }
}
