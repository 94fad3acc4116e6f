package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.language.Sources;
import org.reachline.testing.Models;

/** Two small lines that use every construct of the language and of controllers, and edits to them. */
final class EditedLines {
    /**
     * @param loss the start of a line that says how the revision checks less, or empty if the edit is harmless
     * @param replacements texts and what replaces them, in turns
     */
    record Edit(String line, String loss, List<String> replacements) {
        /** Returns the lines that it changes, and what it writes into them. */
        Stream<String> touchedLines() {
            return Lists.partition(replacements, 2).stream()
                    .flatMap(pair -> Stream.concat(
                            Stream.of(pair.getLast()),
                            line.lines().filter(one -> (one + "\n").contains(pair.getFirst()))));
        }

        boolean isApartFrom(Edit other) {
            Set<String> own = touchedLines().collect(Collectors.toSet());
            return other.touchedLines().noneMatch(own::contains);
        }

        String appliedTo(String text) {
            String edited = text;
            for (List<String> pair : Lists.partition(replacements, 2)) {
                assertThat(edited).contains(pair.getFirst());
                edited = edited.replace(pair.getFirst(), pair.getLast());
            }
            return edited;
        }

        @Override
        public String toString() {
            return replacements.toString();
        }
    }

    static final String PLANT = """
            import standard
            unit 1ms
            firing single
            timing windows
            constant STROKE = 3ms
            constant SLACK = 2ms * (7 mod 3 + 2 - 1)
            constant BELTS = 2
            type Belts = 1..BELTS
            mode Tool = Sharp, Blunt(STROKE = 4ms)
            mode Spare = SpareIn, SpareOut
            module Clock {
              output event tick = ring
              place armed = 1
              transition ring : armed[10ms, 10ms] -> armed
            }
            module Press(stroke) {
              input required event go
              input condition clear
              output event done = finish
              output condition resting = idle and not jammed
              place idle = 1, busy, jammed, worn
              condition calm = busy implies not idle
              transition start : idle -> busy when clear or worn < 1 on go
              transition finish : busy[stroke, inf] -> idle
              anytime transition jam : busy[0, 1ms] -> jammed
              transition free : jammed[2ms, 2ms] -> idle
              transition overload : 2 * busy -> idle
              allow never_fires for overload
              invariant one : idle + busy + jammed <= 1
              invariant some : idle + busy + jammed > 0
              property cycle : start leads to finish within stroke + 1ms unless jammed
              property steady : AG calm
              rare jam
            }
            module Belt {
              place full = 1
              transition move : full[10ms, 10ms] -> full
              property takt : move leads to move after 5ms within 20ms
            }
            module Reserve {
              place off = 1
              transition test : off[10ms, 10ms] -> off
              property tested : test leads to test within 30ms
            }
            configuration Cell[Tool, Spare] {
              instance clock : Clock
              instance press : Press(STROKE)
              instance belt[Belts] : Belt
              connect clock.tick -> press.go
              if Spare == SpareIn { connect press.resting -> press.clear } else { invariant alone : press.worn == 0 }
              for k in Belts where k != 3 { invariant loaded[k] : belt[k].full >= 1 }
              invariant stocked : sum k in Belts : belt[k].full <= 2
              invariant moving : all k in Belts : belt[k].full
              property returns : press.start leads to press.idle within STROKE + SLACK unless press.jammed
              property works : live press
            }
            configuration Service extends Cell[Sharp, SpareIn] {
              set STROKE = 5ms
              remove invariant stocked
              disconnect press.resting -> press.clear
              instance edge : Edge
            }
            condition ready = press.resting implies not press.busy
            switch wear : any Tool -> any Tool when press.idle keep all restarting changed clocks
            switch spare : SpareIn <-> any Spare when press.idle keep clock, press
            switch service : Cell -> Service when press.idle
            urgent switch resume : Service -> Cell[Sharp, SpareIn] when press.jammed
            initial Cell[Sharp, SpareIn]
            allow unconnected_input in SpareOut
            allow belt[1].takt in Blunt
            deny answers_itself
            fair press.finish
            property prepared : AG ready
            property recovers : AG (press.jammed implies AF not press.jammed)
            property goes_on : AG (EX not deadlock and AX not deadlock)
            property serviced : EF in Service
            property worn_out : AG (in Blunt implies EF in Sharp)
            property may_work : E[press.idle U press.busy] and EG not press.worn
            property starts : A[press.idle U press.busy or in Service] or EF press.busy
            property confirmed : clock.tick leads to press.done within 6ms unless press.jammed or in Service
            """;

    /** Its controller counts parts from -2 to 3. The block stands after the last line. */
    static final String CONTROLLED = """
            import "Count.fbt" with range "N=-5..6", range "STEP=1..2", anytime "INIT"
            unit 1ms
            module Feeder {
              output event seen = feed
              place gap = 1
              transition feed : gap[10ms, 10ms] -> gap
            }
            module Station {
              input event part
              output event counted = plc.CNF
              instance plc : Count
              connect part -> plc.PART
              invariant low : plc.N >= -4
              property answers : plc.ECC.enters.Up leads to plc.CNF within 1ms
            }
            configuration Line {
              instance feeder : Feeder
              instance station : Station
              connect feeder.seen -> station.part
              invariant fits : station.plc.N <= 5
              property confirms : feeder.seen leads to station.counted within 20ms
              property settles : feeder.seen leads to station.plc.idle within 1ms
              property restarts : AG EF station.plc.N == -2
              property counts : live station.plc
            }
            property confirms_anywhere : feeder.seen leads to station.plc.CNF within 20ms
            property bounded : AG station.plc.N < 6
            property counts_anywhere : live station.plc
            <FBType Name="Count"><InterfaceList>
              <EventInputs><Event Name="INIT"/><Event Name="PART"><With Var="STEP"/></Event></EventInputs>
              <EventOutputs><Event Name="CNF"><With Var="N"/></Event></EventOutputs>
              <InputVars><VarDeclaration Name="STEP" Type="INT" InitialValue="1"/></InputVars>
              <OutputVars><VarDeclaration Name="N" Type="INT"/></OutputVars>
            </InterfaceList><BasicFB><InternalVars><VarDeclaration Name="TOTAL" Type="INT"/></InternalVars><ECC>
              <ECState Name="Wait"/><ECState Name="Up"><ECAction Algorithm="up" Output="CNF"/></ECState>
              <ECTransition Source="Wait" Destination="Up" Condition="PART"/>
              <ECTransition Source="Up" Destination="Wait" Condition="1"/>
            </ECC><Algorithm Name="up"><ST><![CDATA[IF N >= 3 THEN N := -2; ELSIF STEP > 0 THEN N := N + 1; END_IF;]]></ST></Algorithm>
            </BasicFB></FBType>
            """;

    private static final String RESET = "<Event Name=\"INIT\"/><Event Name=\"RESET\"/>";
    private static final String ON_RESET =
            "<ECTransition Source=\"Wait\" Destination=\"Wait\" Condition=\"RESET\"/></ECC>";

    private static final String JAM = """
            <ECTransition Source="Wait" Destination="Jam" Condition="PART[N = 2]"/>
            <ECTransition Source="Jam" Destination="Jam" Condition="RESET"/>""";

    static final List<Edit> ALL = List.of(
            plant("", "armed[10ms, 10ms]", "armed[20ms, 20ms]"),
            plant("", "jammed[2ms, 2ms]", "jammed[1ms, 2ms]"),
            plant("", "Sharp, Blunt(STROKE = 4ms)", "Sharp, Blunt(STROKE = 4ms), Worn(STROKE = 2ms)"),
            plant("", "SpareIn, SpareOut", "SpareIn, SpareOut, SpareLent"),
            plant("", "(7 mod 3 + 2 - 1)", "(6 mod 3 + 2 - 1)"),
            plant("", "after 5ms", "after 6ms"),
            plant("", "AG calm", "AG (busy implies not idle)", "condition calm = busy implies not idle", ""),
            plant(
                    "",
                    "AG ready",
                    "AG (press.resting implies not press.busy)",
                    "condition ready = press.resting implies not press.busy",
                    ""),
            plant("", "all k in Belts : belt[k].full\n", "belt[2].full and belt[1].full\n"),
            plant("", "when clear or worn < 1 on go", "when worn < 2 on go"),
            plant("", "busy[0, 1ms] -> jammed", "busy[0, 0] -> jammed"),
            plant("", "input condition clear", "input condition clear, blocked"),
            plant("", "instance edge : Edge", "instance edge : Edge instance delay : OnDelay(2ms)"),
            plant("", "import standard", "import standard deny not_kept"),
            plant(
                    "",
                    "when press.idle keep all restarting changed clocks",
                    "when (press.idle) keep all restarting changed clocks"),
            plant("", "SpareIn <-> any Spare", "any Spare -> any Spare"),
            plant("", "disconnect press.resting -> press.clear", ""),
            plant("", "set STROKE = 5ms", "set STROKE = 4ms"),
            plant("", "rare jam", ""),
            plant("", "busy[stroke, inf]", "busy[stroke, stroke]"),
            plant("the setting 'unit 1ms'", "unit 1ms", "unit 500us"),
            plant("the setting 'firing single'", "firing single", "firing concurrent"),
            plant("the setting 'timing windows'", "timing windows", "timing earliest"),
            plant("the setting 'initial", "initial Cell[Sharp, SpareIn]", "initial Cell[Blunt, SpareIn]"),
            plant("property returns is changed", "constant STROKE = 3ms", "constant STROKE = 5ms"),
            plant("property returns is changed", "(7 mod 3 + 2 - 1)", "(8 mod 3 + 2 - 1)"),
            plant("property returns is changed", "Blunt(STROKE = 4ms)", "Blunt(STROKE = 5ms)"),
            plant("property returns is changed", "set STROKE = 5ms", "set STROKE = 6ms"),
            plant("invariant loaded[2] is gone", "1..BELTS", "1..1"),
            plant("invariant loaded[2] is gone", "where k != 3", "where k != 2"),
            plant("invariant alone is gone", "if Spare == SpareIn {", "if Spare == SpareIn or Tool == Blunt {"),
            plant("invariant stocked is changed", "belt[k].full <= 2", "belt[k].full <= 3"),
            plant("invariant moving is changed", "all k in Belts", "any k in Belts"),
            plant("invariant press.some is changed", "jammed > 0", "jammed + worn > 0"),
            plant(
                    "invariant moving is gone in Service",
                    "remove invariant stocked",
                    "remove invariant stocked, moving"),
            plant(
                    "invariant moving is gone in Night",
                    "configuration Service extends",
                    "configuration Night extends Service { remove invariant moving } switch night : Service -> Night when press.idle configuration Service extends"),
            plant("required event press.go is gone", "input required event", "input event"),
            plant("output press.resting, which", "resting = idle and not jammed", "resting = idle and not busy"),
            plant("output press.done, which", "event done = finish", "event done = finish or free"),
            plant("property press.steady is changed", "calm = busy implies not idle", "calm = busy implies not worn"),
            plant(
                    "property prepared is changed",
                    "press.resting implies not press.busy",
                    "press.resting implies not press.worn"),
            plant("property press.cycle is changed", "1ms unless jammed", "1ms unless jammed or worn"),
            plant(
                    "property returns is changed",
                    "to press.idle within STROKE + SLACK unless press.jammed",
                    "to press.jammed within STROKE + SLACK unless press.idle"),
            plant("property belt[2].takt is changed", "after 5ms", "after 4ms"),
            plant("property tested is changed in module Reserve", "test within 30ms", "test within 31ms"),
            plant(
                    "property tested is changed in module Reserve",
                    "unit 1ms",
                    "unit 100us",
                    "test within 30ms",
                    "test within 40ms"),
            plant(
                    "property works is met by other",
                    "allow never_fires for overload",
                    "place lit = 1 transition blink : lit[10ms, 10ms] -> lit"),
            plant("property works is gone", "property works : live press", ""),
            plant("property recovers is changed", "implies AF not", "implies EF not"),
            plant("property goes_on is changed", "not deadlock and AX", "not deadlock or AX"),
            plant("property serviced is changed", "EF in Service", "EF in Sharp"),
            plant("property may_work is changed", " and EG not press.worn", ""),
            plant("property starts is changed", "A[press.idle U", "E[press.idle U"),
            plant("property recovers is newly vacuous", "busy[0, 1ms] -> jammed", "busy[0, 1ms] -> jammed when worn"),
            plant(
                    "the response of property press.cycle",
                    "anytime transition jam : busy[0, 1ms]",
                    "transition jam : busy[1ms, 1ms]",
                    "rare jam",
                    ""),
            plant(
                    "the response of property returns",
                    "anytime transition jam : busy[0, 1ms]",
                    "transition jam : busy[1ms, 1ms]",
                    "rare jam",
                    ""),
            plant("an urgent switch to", "SpareIn] when press.jammed", "SpareIn] when press.jammed or press.busy"),
            plant(
                    "nothing is checked any more",
                    "switch service : Cell -> Service when press.idle",
                    "",
                    "property serviced : EF in Service",
                    ""),
            plant("unconnected_input is now allowed", "unconnected_input in SpareOut", "unconnected_input in Cell"),
            plant(
                    "unconnected_input is now allowed in Cell[Worn,SpareIn]",
                    "Sharp, Blunt(STROKE = 4ms)",
                    "Sharp, Blunt(STROKE = 4ms), Worn allow unconnected_input in Worn"),
            plant("allow belt[1].takt is new", "belt[1].takt in Blunt", "belt[1].takt in Cell"),
            plant("answers_itself is no longer denied", "deny answers_itself", ""),
            plant("fair press.free is new", "fair press.finish", "fair press.finish fair press.free"),
            plant(
                    "property tested is gone in module Reserve",
                    "module Reserve {",
                    "module Reserve { place gone } module Other {",
                    "test within 30ms",
                    "test"),
            controlled("", "<Event Name=\"INIT\"/>", RESET, "</ECC>", ON_RESET),
            controlled("", "N >= 3", "N >= 4"),
            controlled("", "N <= 5", "N <= 4"),
            controlled("", "N=-5..6", "N=-3..5"),
            controlled("", "STEP=1..2", "STEP=1..3"),
            controlled("", "with range", "with range \"TOTAL=0..255\", range"),
            controlled("invariant fits is changed", "N <= 5", "N <= 9"),
            controlled("invariant station.low is changed", "N >= -4", "N >= -9"),
            controlled("property bounded is changed", "N < 6", "N < 9"),
            controlled("property confirms is changed", "counted = plc.CNF", "counted = plc.CNF or part"),
            controlled("the range of station.plc.N is wider", "N=-5..6", "N=-5..7"),
            controlled("the range of station.plc.N is wider", "N=-5..6", "N=-6..6"),
            controlled("the range of station.plc.N is gone", "range \"N=-5..6\", ", ""),
            controlled("station.plc.TOTAL may now take more", "with range", "with range \"TOTAL=0..256\", range"),
            controlled("the range of station.plc.N is gone", "range \"N=-5..6\"", "range \"TOTAL=-5..6\""),
            controlled(
                    "property station.plc.never_stops is met only by",
                    "<Event Name=\"INIT\"/>",
                    RESET,
                    "<ECState Name=\"Wait\"/>",
                    "<ECState Name=\"Wait\"/><ECState Name=\"Jam\"/>",
                    "<ECTransition Source=\"Wait\"",
                    JAM + "<ECTransition Source=\"Wait\"",
                    "part -> plc.PART",
                    "part -> plc.PART, plc.RESET",
                    "property confirms",
                    "# property confirms",
                    "property restarts",
                    "# property restarts"),
            controlled("input station.plc.STEP takes fewer", "STEP=1..2", "STEP=1"),
            controlled("the option 'anytime' of station.plc", ", anytime \"INIT\"", ""),
            controlled(
                    "property counts is met by other",
                    "<Event Name=\"INIT\"/>",
                    RESET,
                    "</ECC>",
                    ON_RESET,
                    "part -> plc.PART",
                    "part -> plc.PART, plc.RESET"));

    private EditedLines() {}

    private static Edit plant(String loss, String... replacements) {
        return new Edit(PLANT, loss, List.of(replacements));
    }

    private static Edit controlled(String loss, String... replacements) {
        return new Edit(CONTROLLED, loss, List.of(replacements));
    }

    /** Cuts a block off the end of a text, into a file of its own. */
    static Sources files(String text) {
        int block = text.indexOf("<FBType");
        return block < 0
                ? Models.sources(text)
                : new Sources(
                        "main.tnces",
                        Map.of(
                                "main.tnces", text.substring(0, block).getBytes(StandardCharsets.UTF_8),
                                "Count.fbt", text.substring(block).getBytes(StandardCharsets.UTF_8)));
    }
}
