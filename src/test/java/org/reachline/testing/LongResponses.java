package org.reachline.testing;

import java.util.List;
import org.reachline.model.Claim;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Task;

/** Seeded lines whose response takes many steps, and which can change modes in no time meanwhile. It is asked for without a limit, and with one. */
public final class LongResponses {
    private static final List<String> WINDOWS = List.of("", "[1, inf]", "[1, inf]", "[0, 1]", "[1, 2]");
    private static final List<String> GUARDS =
            List.of("", "", "", "when o.todo < 3", "when o.todo > 9", "when not t.ready");

    private LongResponses() {}

    /** Its trigger is more than a marking, so no proof on modules spares the search. */
    public static Task task(long seed) {
        return task(seed, "and not deadlock");
    }

    public static Task withPlainTrigger(long seed) {
        return task(seed, "");
    }

    private static Task task(long seed, String restOfTrigger) {
        Dice dice = new Dice(seed);
        String keep = dice.of(List.of("all", "all", "o"));
        String text = """
                module Order { place todo = 16, done  transition make : todo%s -> done
                  transition next : 16 * done[1, inf] -> 16 * todo }
                module Tool(time) { place ready = 1, used  transition use : ready[time, inf] -> used }
                configuration A { instance o : Order  instance t : Tool(1) }
                configuration B { instance o : Order  instance t : Tool(1) }
                configuration C { instance o : Order  instance t : Tool(2) }
                initial A
                switch ab : A -> B keep all
                switch ba : B -> A %s keep %s
                switch bc : B -> C %s keep o, t
                switch ca : C -> A %s keep o, t
                property p : o.todo > %d %s leads to not o.todo
                """.formatted(
                        dice.of(WINDOWS),
                        dice.of(GUARDS),
                        keep,
                        dice.of(GUARDS),
                        dice.of(GUARDS),
                        dice.between(0, 15),
                        restOfTrigger);
        ParsedModel parsed = ModelReader.parse(Models.sources(text));
        Claim.LeadsTo open = (Claim.LeadsTo) parsed.properties().getFirst().claim();
        return new Task(
                parsed.model(),
                List.of(parsed.model().initial()),
                false,
                List.of(open, new Claim.LeadsTo(open.trigger(), open.response(), 40)));
    }
}
