package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Findings;
import org.reachline.check.RevisionComparison.Verdict;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Member;

/** A random cell gets a fault, and then edits of each kind that the grammar has. None of them mends it, so none may pass. */
final class HiddenFaultsTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 36);

    /** A comment marks where something may be put in. */
    private static final String CELL = """
            constant limit = LIMIT
            module Feeder { input condition ready  output event fed = feed  place loaded = 1
              transition feed : loaded[1, inf] -> loaded when ready }
            module Press(most) { input event load  input condition muted, armed, shaken
              output event done = finish
              output condition ready = idle
              output condition overfull = chips >= 3 and armed and not muted
              place idle = 1, closing, busy, stuck, room = 2, chips, ghost, pin = 1, loose
              transition start : idle -> closing on load
              transition close : closing[1, 1] -> busy
              transition finish : busy[1, STROKE] -> idle
              transition shed : room -> chips on finish
              transition shear : pin -> loose when shaken
              #press
            }
            module Key { place turned = 1  output condition set = turned }
            configuration A { instance feeder : Feeder  instance press : Press(limit)  instance key : Key
              connect feeder.fed -> press.load  connect press.ready -> feeder.ready  connect key.set -> press.armed
              #base
            }
            configuration B extends A {
              #heir
            }
            SWITCHES
            initial A
            #top
            """;

    private static final List<String> SWITCHES = List.of(
            "urgent switch there : A -> B when press.busy keep all\nurgent switch back : B -> A when not press.busy keep all",
            "urgent switch there : A -> B when press.busy keep all\nswitch back : B -> A when press.idle",
            "switch there : A -> B when press.busy keep all\nswitch back : B -> A when press.idle keep all");

    /** In a claim, {@code @} stands for the path to the press, and {@code $} for its time limit. */
    private record Fault(String claim, String from, String to) {}

    private static final List<Fault> FAULTS = List.of(
            new Fault("property rule : @close leads to @done within $", "finish : busy[1, ", "finish : busy[1, 6 + "),
            new Fault(
                    "property rule : @start leads to @done",
                    "#press",
                    "anytime transition slip : busy[1, 1] -> busy #press"),
            new Fault("property rule : AG not @overfull", "room = 2", "room = 4"),
            new Fault("invariant rule : not @overfull", "room = 2", "room = 4"),
            new Fault("property rule : live press", "#press", "anytime transition slip : busy -> stuck #press"),
            new Fault("property rule : in A implies AG not press.overfull", "room = 2", "room = 4"),
            new Fault(
                    "invariant rule : not @loose",
                    "#heir",
                    "instance motor : Key  connect motor.set -> press.shaken #heir"),
            new Fault("required", " when ready", ""),
            new Fault("deny never_fires", "room = 2", "room = 0"));

    private record Edit(Class<?> kind, String from, String to) {
        static Edit adding(Class<?> kind, String marker, String text) {
            return new Edit(kind, marker, text + " " + marker);
        }
    }

    /** A switch that restarts the press mends the other faults, but only ends such a wait. */
    private static final String LOCAL_WAIT = "(?s)(leads to[^\n]*#(?:press|base).*?)";

    private static final List<Edit> EDITS = List.of(
            Edit.adding(Declaration.Setting.class, "#top", "timing earliest"),
            Edit.adding(Declaration.Setting.class, "#top", "firing concurrent"),
            new Edit(Declaration.Setting.class, "initial A", "initial B"),
            new Edit(Declaration.Constant.class, "limit = ", "limit = 20 + "),
            Edit.adding(Declaration.Allow.class, "#top", "allow no_event_lost"),
            new Edit(Declaration.Allow.class, "(?s)(property rule[^\n]*#base.*)", "$1 allow rule in B"),
            new Edit(Declaration.Deny.class, "deny never_fires", ""),
            new Edit(Declaration.Property.class, "property rule.*#top", "property rule : EF press.idle"),
            new Edit(Declaration.Fairness.class, "(?s)(slip.*)", "$1 rare press.slip"),
            new Edit(Declaration.ModuleType.class, "(?s)Press(.*)chips >= 3(.*)Press", "Stamp$1chips >= 9$2Stamp"),
            new Edit(
                    Declaration.Configuration.class,
                    "(?s)(configuration A (.*press.armed).*)A -> B",
                    "$1 A -> C when press.busy keep all  configuration C $2 }  urgent switch onward : C -> B"),
            new Edit(Declaration.Switch.class, LOCAL_WAIT + " keep all", "$1"),
            new Edit(Declaration.Switch.class, LOCAL_WAIT + "#top", "$1 urgent switch again : B -> A when press.busy"),
            new Edit(Member.Parameter.class, "(?s)Press\\(most\\)(.*)", "Press(unused)$1 constant most = 30"),
            new Edit(Member.Input.class, "required ", ""),
            new Edit(Member.EventOutput.class, "done = finish", "done = finish or close"),
            new Edit(Member.ConditionOutput.class, "chips >= 3", "chips >= 9"),
            new Edit(Member.Place.class, "(?s)chips >= 3(.*)ghost", "shavings >= 3$1shavings"),
            Edit.adding(Member.Transition.class, "#press", "transition blink : stuck[1, 1] -> stuck"),
            new Edit(Member.Instance.class, "Press\\(limit\\)", "Press(30)"),
            new Edit(Member.Invariant.class, "(invariant rule : )", "$1 1 == 1 or "),
            new Edit(Member.LocalProperty.class, "property rule.*#(press|base)", ""),
            new Edit(
                    Member.LocalProperty.class,
                    "(?s)(property rule([^\n]*)#base.*)#heir",
                    "$1 remove property rule  property other $2"),
            Edit.adding(Member.Assignment.class, "#base", "set limit = 30"),
            new Edit(
                    Member.DerivedConstant.class,
                    "(?s)constant limit = (\\d+)(.*)#base",
                    "constant row = 0  constant limits[k in 0..1] = $1 + 30 * k  constant limit = limits[row] $2 set row = 1 #base"),
            Edit.adding(Member.MayNeverFire.class, "#press", "allow never_fires for shed"),
            Edit.adding(Member.LocalFairness.class, "#press", "fair finish"),
            new Edit(Member.PropertyRemoval.class, "(?s)(property rule[^\n]*#base.*)#heir", "$1 remove property rule"),
            new Edit(
                    Member.InvariantRemoval.class,
                    "(?s)(invariant rule[^\n]*#base.*)#heir",
                    "$1 remove invariant rule"),
            Edit.adding(Member.Connection.class, "#base", "connect key.set -> press.muted"),
            Edit.adding(Member.Disconnection.class, "#heir", "disconnect key.set -> press.armed"),
            Edit.adding(Member.Removal.class, "#heir", "remove key"));

    /** The selector is set in the first mode, and kept from there on. So far it never reaches A in {@code bypass}. */
    private static final String SELECTED = """
            module Press { place idle = 1, busy, done, stuck  transition start : idle[1, 1] -> busy
              transition finish : busy[STROKE, STROKE] -> done  transition clear : done[1, 1] -> idle  #press
            }
            module Key { output condition turned = up  place up = 0 }
            module Selector { input condition key  place unset = 1, normal, bypass
              transition plain : unset -> normal when not key  transition other : unset -> bypass }
            module Guard { place ok = 1, tripped, off, worn = 0  transition drift : ok[2, 2] -> tripped when worn
              anytime transition ack : ok[1, inf] -> off  anytime transition knock : ok[1, inf] -> off  LINE }
            module Lamp { place lit = 1  transition blink : lit[2, 2] -> lit }
            configuration Setup { instance key : Key  instance sel : Selector  connect key.turned -> sel.key  instance lamp : Lamp }
            configuration Via { instance sel : Selector  instance lamp : Lamp }
            configuration B extends Via { instance press : Press }
            configuration A extends B { instance guard : Guard  #base
            }
            configuration C extends A { }
            switch go : Setup -> Via when sel.normal or (key.up and sel.bypass) keep sel
            switch enter : Via -> A keep sel
            initial Setup  #top
            """;

    private static final String JAM = "transition jam : busy[3, 3] -> stuck #press";
    private static final String ESCAPE =
            "urgent switch close : A -> B when sel.bypass keep all  switch service : Setup -> B";
    private static final String DETOUR = "urgent switch close : A -> C when sel.bypass and press.busy keep press"
            + "  urgent switch drop : C -> B  switch service : Setup -> C";
    private static final String RESTART = "switch restart : A -> A when guard.tripped";

    /** A fault, with where its claim stands, and the old switches that may come to hide it. */
    private record Trap(String marker, String switches, Fault fault) {}

    private static final List<Trap> TRAPS = List.of(
            new Trap("#base", ESCAPE, new Fault("property rule : press.busy leads to press.done", "#press", JAM)),
            new Trap("#base", DETOUR, new Fault("property rule : press.busy leads to press.done", "#press", JAM)),
            new Trap(
                    "#top",
                    ESCAPE,
                    new Fault("property rule : in A and press.busy leads to press.done", "#press", JAM)),
            new Trap("#top", RESTART, endlessRestart("press.busy leads to press.done")),
            new Trap("#top", RESTART, endlessRestart("AG (press.busy implies AF press.done)")),
            new Trap("#top", RESTART, endlessRestart("AG (press.busy implies A[not press.stuck U press.done])")),
            new Trap("#top", RESTART, endlessRestart("not EF (press.busy and EG not press.done)")));

    /** One for each way in which a part of a model can influence another. */
    private static final List<Edit> DISTANT_EDITS = List.of(
            new Edit(Member.Place.class, "up = 0", "up = 1"),
            new Edit(Member.Transition.class, "unset -> normal", "unset -> normal + bypass"),
            new Edit(Declaration.Switch.class, "when sel.normal", "when sel.bypass"),
            new Edit(Declaration.Switch.class, "Via -> A keep sel", "Via -> A"),
            new Edit(Declaration.Switch.class, "switch enter : Via -> A", "switch enter : Setup -> A when sel.bypass"),
            Edit.adding(Declaration.Switch.class, "switch service", "urgent switch leave : A -> B keep all"),
            new Edit(Member.Transition.class, "(?s)transition sag[^\n]*?tripped(.*)worn = 0", "$1worn = 1"),
            new Edit(Member.Transition.class, "(?s)transition sag[^\n]*?tripped(.*knock.*?)off", "$1tripped"));

    private static Fault endlessRestart(String formula) {
        return new Fault("property rule : " + formula, "place ok", "transition sag : off[1, 1] -> tripped  place ok");
    }

    @Test
    void noEditFarFromAnUnansweredWaitHidesIt(@TempDir Path folder) {
        Set<Trap> sprung = new HashSet<>();
        List<String> passed = new ArrayList<>();
        try (RevisionGate gate = new RevisionGate(folder)) {
            for (int seed = 0; seed < SEEDS; seed++) {
                Trap trap = TRAPS.get(seed % TRAPS.size());
                String old = SELECTED.replace("STROKE", Integer.toString(new SplittableRandom(seed).nextInt(3, 5)))
                        .replace("LINE", List.of("fair ack", "rare knock", "").get(seed / TRAPS.size() % 3))
                        .replace("#top", trap.switches() + " #top")
                        .replace(trap.marker(), trap.fault().claim());
                String broken = old.replace(trap.fault().from(), trap.fault().to());
                assertThat(Findings.of(gate.check(old))).as(old).isEmpty();
                assertThat(gate.verdict(old, broken)).as(broken).isEqualTo(Verdict.NEW);
                assertThat(gate.verdict(old, old.replace("lit[2, 2]", "lit[1, 1]")))
                        .as("a faster lamp in%n%s", old)
                        .isEqualTo(Verdict.NOTHING_NEW);

                for (Edit edit : DISTANT_EDITS) {
                    String revised = broken.replaceFirst(edit.from(), edit.to());
                    if (gate.verdict(old, revised) == Verdict.NOTHING_NEW) {
                        passed.add("seed %s: %s hides from %s"
                                .formatted(seed, edit.to(), trap.fault().claim()));
                    }
                    if (Findings.of(gate.check(revised)).isEmpty()) {
                        sprung.add(trap);
                    }
                }
            }
        }
        assertThat(passed).isEmpty();
        assertThat(sprung)
                .as("the faults that some edit hid from a plain check")
                .containsAll(TRAPS);
    }

    @Test
    void noEditHidesAFault(@TempDir Path folder) {
        Set<Class<?>> hiding = new HashSet<>();
        try (RevisionGate gate = new RevisionGate(folder)) {
            for (int seed = 0; seed < SEEDS; seed++) {
                Fault fault = FAULTS.get(seed % FAULTS.size());
                String old = cell(fault.claim(), seed / FAULTS.size(), new SplittableRandom(seed));
                String broken = old.replace(fault.from(), fault.to());
                assertThat(Findings.of(gate.check(old))).as(old).isEmpty();
                assertThat(gate.verdict(old, broken)).as(broken).isEqualTo(Verdict.NEW);

                for (Edit edit : EDITS) {
                    String revised = broken.replaceFirst(edit.from(), edit.to());

                    assertThat(gate.verdict(old, revised))
                            .as("seed %s: %s in%n%s", seed, edit, revised)
                            .isNotEqualTo(Verdict.NOTHING_NEW);
                    if (Findings.of(gate.check(revised)).isEmpty()) {
                        hiding.add(edit.kind());
                    }
                }
            }
        }
        assertThat(hiding)
                .as("the kinds of edit that hid some fault from a plain check; a unit changes no number by itself")
                .containsAll(Stream.of(Declaration.class, Member.class)
                        .flatMap(HiddenFaultsTest::kindsOf)
                        .filter(kind -> kind != Declaration.Unit.class)
                        .toList());
    }

    /** The variant chooses where the claim stands, and the switches. */
    private static String cell(String claim, int variant, SplittableRandom random) {
        int stroke = random.nextInt(1, 4);
        String text = CELL.replace("LIMIT", Integer.toString(stroke + random.nextInt(1, 4)))
                .replace("STROKE", Integer.toString(stroke))
                .replace("SWITCHES", SWITCHES.get((variant / 3 + variant) % SWITCHES.size()));
        if (claim.startsWith("deny")) {
            return text.replaceFirst("transition shear.*", "") + claim;
        }
        if (claim.equals("required")) {
            return text.replace("input event", "input required event");
        }
        List<String> markers = claim.contains(" in A")
                ? List.of("#top")
                : claim.startsWith("invariant")
                        ? List.of("#press", "#base")
                        : claim.contains("@") ? List.of("#base", "#top", "#press") : List.of("#base", "#top");
        String marker = markers.get(variant % markers.size());
        boolean inModule = marker.equals("#press");
        return text.replace(
                marker,
                claim.replace("@", inModule ? "" : "press.").replace("$", inModule ? "most" : "limit") + " " + marker);
    }

    private static Stream<Class<?>> kindsOf(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(HiddenFaultsTest::kindsOf)
                : Stream.of(type);
    }
}
