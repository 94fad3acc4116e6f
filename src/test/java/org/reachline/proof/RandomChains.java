package org.reachline.proof;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.testing.Dice;

/**
 * Writes small chains of machines and buffers, whose waits need limits on the stays of their neighbours. A desk may stop the feed, a machine may jam or
 * have a stand, some may share an arbiter, and switches may change, restart or stop any of them.
 */
final class RandomChains {
    private static final int MOST_STATES = 2_500;

    private static final String MODULES = """
            module Desk { output condition run = running  place running = 1, stopped
              anytime transition stop : running -> stopped  transition resume : stopped[2, 2] -> running }
            module Power { output condition run = mains  place mains = 1 }
            module Stand { input event put, taken  output condition ready = empty  output condition offers = done
              place empty = 1, done  transition load : empty -> done on put  transition unload : done -> empty on taken }
            module Buffer(size) { input event put  input condition next  output condition ready = empty  output event sent = unload
              place empty = size, done  transition load : empty -> done on put  transition unload : done -> empty when next }
            module Lamp { input condition busy  place dark = 1 }
            """;

    private final Dice dice;
    private final int count;
    private final boolean hasDesk;
    private final int jamming;
    private final List<Integer> users = new ArrayList<>();
    private final List<String> paths = new ArrayList<>();
    private final StringBuilder modules = new StringBuilder(MODULES);
    private final StringBuilder wiring = new StringBuilder();

    private RandomChains(Dice dice) {
        this.dice = dice;
        count = dice.between(3, 4);
        hasDesk = dice.chance(0.35);
        jamming = dice.chance(0.3) ? dice.between(0, count - 1) : -1;
    }

    static String text(long seed) {
        return RandomStationLines.firstUsable(seed, MOST_STATES, dice -> new RandomChains(dice).line());
    }

    private String line() {
        boolean shares = dice.chance(0.35);
        for (int index = 0; index < count; index++) {
            addStation(index, shares && dice.chance(0.7));
        }
        wiring.append("instance desk : %s  if FEEDS == 1 { connect desk.run -> s0.run }\n"
                .formatted(hasDesk ? "Desk" : "Power"));
        wiring.append(
                "instance power : Power  if DRAINS == 1 { connect power.run -> s%d.next }\n".formatted(count - 1));
        addArbiter();
        String properties = IntStream.range(0, 5)
                .mapToObj(index -> "property p%d : %s\n".formatted(index, property()))
                .collect(Collectors.joining());
        boolean local = dice.chance(0.7);
        boolean switches = dice.chance(0.6);
        return dice.of("", "", "", "firing concurrent\n", "timing earliest\n")
                + "constant D = 0  constant FEEDS = 1  constant DRAINS = 1\n"
                + (switches
                        ? "mode Pace = A, B(%s)\n"
                                .formatted(dice.of("D = 2", "D = 3", "D = 1, FEEDS = 0", "DRAINS = 0"))
                        : "")
                + modules
                + "configuration Line%s {\n".formatted(switches ? "[Pace]" : "")
                + wiring
                + (local ? properties + "}\n" : "}\n" + properties)
                + (switches ? change("there : A -> B") + (dice.chance(0.7) ? change("back : B -> A") : "") : "");
    }

    private void addStation(int index, boolean shares) {
        String name = "s" + index;
        if (index > 0) {
            wiring.append("connect s%d.sent -> %s.put  connect %2$s.ready -> s%1$d.next\n".formatted(index - 1, name));
        }
        if (index > 0 && index != jamming && !shares && dice.chance(0.15)) {
            wiring.append("instance %s : Buffer(%d)\n".formatted(name, dice.between(2, 3)));
            paths.add(name);
            return;
        }
        boolean composite = dice.chance(0.5);
        boolean hasStand = composite && index > 0 && dice.chance(0.3);
        modules.append(machine(index, shares, hasStand));
        if (composite) {
            modules.append(cell(index, shares, hasStand));
        }
        if (shares) {
            users.add(index);
        }
        wiring.append("instance %s : %s%d\n".formatted(name, composite ? "Cell" : "Machine", index));
        paths.add(composite ? name + ".m" : name);
    }

    private String machine(int index, boolean shares, boolean hasStand) {
        int least = dice.between(dice.chance(0.1) ? 0 : 1, 3);
        String window = "[%d%s, %d%2$s]"
                .formatted(least, dice.chance(0.4) ? " + D" : "", Math.max(1, least + dice.between(0, 2)));
        boolean pulls = index == 0 || hasStand;
        return """
                module Machine%d { input condition next%s%s  %s
                  output condition ready = empty  output event sent = unload  output event took = load  %s
                  place empty = 1, asking, busy, done, stuck
                  transition load : empty -> %s %s  transition begin : asking -> busy %s
                  transition finish : busy%s -> done  transition unload : done -> empty when next
                  %s }
                """.formatted(
                        index,
                        pulls ? ", run" : "",
                        shares ? ", granted" : "",
                        pulls ? "" : "input event put",
                        shares ? "output condition request = asking or busy" : "",
                        shares ? "asking" : "busy",
                        pulls ? "when run" : "on put",
                        shares ? "when granted" : "",
                        window,
                        index == jamming
                                ? "anytime transition jam : busy -> stuck  %s -> done"
                                        .formatted(dice.of(
                                                "transition clear : stuck[3, 3]", "anytime transition clear : stuck"))
                                : "");
    }

    private static String cell(int index, boolean shares, boolean hasStand) {
        String infeed = index == 0
                ? "input condition run  connect run -> m.run"
                : hasStand
                        ? "input event put  instance stand : Stand  connect put -> stand.put  connect stand.offers -> m.run  connect m.took -> stand.taken"
                        : "input event put  connect put -> m.put";
        return """
                module Cell%d { input condition next  instance m : Machine%1$d  instance lamp : Lamp  connect next -> m.next
                  output event sent = m.sent  output condition ready = %s.ready  %s
                  %s }
                """.formatted(
                        index,
                        hasStand ? "stand" : "m",
                        infeed,
                        shares
                                ? "input condition granted  connect granted -> m.granted  output condition request = m.request"
                                : "");
    }

    private void addArbiter() {
        if (users.isEmpty()) {
            return;
        }
        String granting = dice.chance(0.6)
                ? """
                  transition give[k] : free + turn[k] -> owner[k] + turn[k mod users + 1] when request[k]
                  transition skip[k] : turn[k]%s -> turn[k mod users + 1] when free and not request[k] and any j in 1..users : request[j]
                  """.formatted(dice.of("", "", "[1, inf]", "[0, 1]"))
                : "transition give[k] : free%s -> owner[k] when request[k]".formatted(dice.of("", "[1, inf]"));
        modules.append("""
                module Arbiter(users) { input condition request[1..users]  place free = 1, turn[1] = 1, turn[2..users]
                  for k in 1..users { output condition grant[k] = owner[k]  place owner[k]
                    transition back[k] : owner[k] -> free when not request[k]
                    %s } }
                """.formatted(granting));
        wiring.append("instance lock : Arbiter(%d)\n".formatted(users.size()));
        for (int user = 1; user <= users.size(); user++) {
            wiring.append("connect s%d.request -> lock.request[%d]  connect lock.grant[%2$d] -> s%1$d.granted\n"
                    .formatted(users.get(user - 1), user));
        }
    }

    private String property() {
        String one = dice.of(paths);
        String other = dice.of(paths);
        List<String> excuses = new ArrayList<>();
        if (hasDesk && dice.chance(0.7)) {
            excuses.add("desk.stopped");
        }
        if (jamming >= 0 && dice.chance(0.7)) {
            excuses.add(paths.get(jamming) + ".stuck");
        }
        String excuse = String.join(" or ", excuses);
        String unless = excuse.isEmpty() ? "" : " unless " + excuse;
        return dice.of(
                        "%1$s.unload leads to %1$s.unload" + unless,
                        "%1$s.load leads to %1$s.load" + unless,
                        "%1$s.done leads to %1$s.unload" + unless,
                        "%1$s.empty leads to %1$s.done" + (excuse.isEmpty() ? "" : " or " + excuse),
                        "%1$s.load leads to %2$s.unload" + unless,
                        "%1$s.done or %2$s.empty leads to %1$s.unload" + unless)
                .formatted(one, other);
    }

    private String change(String heading) {
        List<String> kept = IntStream.range(0, count)
                .mapToObj(index -> "s" + index)
                .filter(_ -> dice.chance(0.75))
                .collect(Collectors.toCollection(ArrayList::new));
        kept.add("desk");
        return "%sswitch %s %s %s\n"
                .formatted(
                        dice.chance(0.1) ? "urgent " : "",
                        heading,
                        dice.of("", "when %s.done", "when %s.empty", "when %s.done")
                                .formatted(dice.of(paths)),
                        dice.of(
                                "",
                                "keep all",
                                "keep all restarting changed clocks",
                                "keep " + String.join(", ", kept) + " restarting changed clocks"));
    }
}
