package org.reachline.model.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.model.Model;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.pnml.UnreadToolData;
import org.reachline.model.task.Share;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

class PnmlTest {
    private static final String NODES =
            "<place id='a'><initialMarking><text> 4 </text></initialMarking></place><transition id='t'/>";
    private static final String TAKE = "<arc source='a' target='t'/>";
    static final String SAMPLE = document(
            "<page id='p'>" + NODES + "<place id='b'><capacity><value>2</value></capacity></place>" + TAKE
                    + "<referencePlace id='r' ref='b'/><arc source='t' target='r'><inscription><text>2</text></inscription></arc></page>");

    /** Each line is what a net holds beside a place with four tokens and a transition, then its states and edges. */
    static Stream<Arguments> nets() {
        return table("""
                <arc source='a' target='t'><name value='reset' name='test'/><graphics type='curve' color='teal' weight='1' readOnly='true'><line type='double' weight='3'/></graphics></arc> | 5/4
                <place id='b'><graphics weight='2' type='double' tokens='0' bound='1 2 3 4'><time x='1' y='1'/></graphics><note time='12:00'/></place> | 1/1
                <place id='b'><graphics capacity='1'/></place><arc source='a' target='t'/><arc source='t' target='b'/> | 2/1
                <arc source='a' target='t'><inscription text='2'/></arc> | 3/2
                <arc source='a' target='t'><inscription><text>2</text><comment>two</comment></inscription></arc> | 3/2
                <arc source='a' target='t'><inscription><graphics/></inscription></arc> | 5/4
                <arc source='a' target='t' type='test'><arctype><text>read</text></arctype></arc> | 1/1
                <transition id='u'><toolspecific tool='e'><property key='activity' value='transfer'/><step><text>Reset</text></step><signal name='test' value='1'/></toolspecific></transition> | 1/2
                <place id='b'><toolspecific tool='e' readOnly='true'><x type='double'>1.5</x><sensor value='weight'/></toolspecific></place> | 1/1
                <transition id='u'><toolspecific tool='e'><stochastic><weight>3</weight></stochastic><option name='weight' value='3'/></toolspecific></transition> | 1/2
                <place id='b'>&#160;<initialMarking>&#160;<text>2</text></initialMarking>&#8203;</place><arc source='b' target='t'/> | 3/2
                <arc source='a' target='t'><graphics><type>curve</type><font><weight>700</weight></font></graphics></arc> | 5/4
                <arc source='a' target='t'><inscription><graphics><offset x='1' y='2'/></graphics><toolspecific tool='e'><x>2</x></toolspecific></inscription></arc> | 5/4
                <arc source='a' target='t'><toolspecific tool='e'><property name='delay'/><property name='inhibitor' value=''/><weight val='1'/><entry key='reset' type='boolean'><boolean>false</boolean></entry><inscription x='3' y='4'/></toolspecific></arc> | 5/4
                <arc source='a' target='t'><inscription id='7' visible='false'/></arc> | 5/4
                <arc source='a' target='t'><toolspecific tool='e'><key>weight</key><value>1</value><key>bends</key><value>2</value></toolspecific></arc> | 5/4
                <name><text>lone transition</text></name> | 1/1
                <arc source='a' target='t'><name><text>2</text></name></arc> | 5/4
                <arc source='a' target='t'/><arc source='a' target='t'/> | 3/2
                <arc source='a' target='t'><inscription><value>Default,2,Red,0</value></inscription></arc> | 3/2
                <arc source='a' target='t'><inscription><text>0</text></inscription></arc> | 1/1
                <arc source='a' target='t' type='timed' inscription='[0,inf)' weight='4'/> | 2/1
                <arc source='t' target='a'/><arc source='a' target='t' type='inhibitor'><inscription><text>6</text></inscription></arc> | 3/2
                <arc source='a' target='t'/><arc source='a' target='t'><type value='inhibitor'/></arc> | 1/0
                <arc source='a' target='t'/><arc source='a' target='t' inscription='3'><arctype><text>read</text></arctype></arc> | 3/2
                <arc source='a' target='t'/><place id='b'><capacity>3</capacity></place><arc source='t' target='b'/> | 4/3
                <place id='b' initialMarking='2' invariant='&lt; inf'><capacity><value>0</value></capacity></place><arc source='b' target='t'/> | 3/2
                <page id='x'><page id='y'><arc source='r' target='u'/></page><referencePlace id='r' ref='a'/><referenceTransition id='u' ref='t'/></page> | 5/4
                <arc source='a' target='t'/><finalmarkings><place idref='a'/></finalmarkings><toolspecific><transition id='no'/></toolspecific> | 5/4
                <arc source='a' target='t'><inscription><text>+2</text></inscription></arc> | 3/2
                <arc source='a' target='t'></arc><place id='b'><toolspecific tool='e'><capacity>1</capacity></toolspecific></place><arc source='t' target='b'/> | 2/1
                <arc source='a' target='t'><toolspecific tool='e'><inhibitor>false</inhibitor><color>#ff0000</color><weight>1</weight><bend x='1'/></toolspecific></arc> | 5/4
                <arc source='a' target='t' type='read'><toolspecific tool='e'><kind>read</kind></toolspecific></arc> | 1/1
                <transition id='u' priority='0'><toolspecific tool='WoPeD'><time>5</time></toolspecific><toolspecific tool='e'><delay>0</delay><color/></toolspecific></transition> | 1/2
                <toolspecific tool='e' version='1'><name><text>test</text></name><graphics><font weight='700'/></graphics><arc ref='x' weight='1'/><transition ref='t' weight='0.5'/></toolspecific> | 1/1
                <transition id='u'><toolspecific tool='e' readOnly='true'><property key='weight'>3</property><label><text>reset</text></label></toolspecific></transition> | 1/2
                <arc source='a' target='t' weight='2'><toolspecific tool='e' weight='2'/></arc> | 3/2
                <place id='b'><toolspecific tool='e' capacity='1'/></place><arc source='a' target='t'/><arc source='t' target='b'/> | 2/1
                <toolspecific tool='e'><size places='1'/><structure><unit id='u'><places>a</places></unit></structure></toolspecific> | 1/1
                <arc source='a' target='t' weight='2'><hlinscription><structure><numberof><subterm><numberconstant value='2'/></subterm><subterm><useroperator declaration='dot'/></subterm></numberof></structure></hlinscription></arc> | 3/2
                <place id='b'><type><structure><usersort declaration='dot'/></structure></type><hlinitialMarking><structure><numberof><subterm><numberconstant value='2'/></subterm><subterm><useroperator declaration='dot'/></subterm></numberof></structure></hlinitialMarking></place><arc source='b' target='t'/> | 3/2
                """);
    }

    static Stream<Arguments> refusals() {
        return table("""
                <arc source='a' target='nowhere'/> | unknown node 'nowhere'
                <arc source='a' target='t'><graphics type='inhibitor'/></arc> | inhibitor arc in a name
                <arc source='a' target='t'><graphics><position x='1' y='2' arcKind='reset'/></graphics></arc> | special arc in a name
                <arc source='a' target='t'><name weight='2'><text>n</text></name></arc> | weight in a name
                <arc source='a' target='t'><graphics><inhibitor/></graphics></arc> | inhibitor arc in a name
                <arc source='a' target='t'><graphics><attribute name='weight' value='2'/></graphics></arc> | weight in a name
                <place id='b'><graphics tokens='3'/></place> | marking in a name
                <transition id='u'><name delay='3'/></transition> | timed nets
                <arc source='a' target='a'/> | does not join a place and a transition
                <arc source='a' target='t'><toolspecific tool='e'><property><key>inhibitor</key><value>true</value></property></toolspecific></arc> | inhibitor arc in tool data
                <arc source='a' target='t'><toolspecific tool='e'><property><name>weight</name><value>2</value></property></toolspecific></arc> | weight in tool data
                <arc source='a' target='t'><toolspecific tool='e'><knob name='weight' value='2'/></toolspecific></arc> | weight in tool data
                <transition id='u'><toolspecific tool='e'><option name='delay'>2</option></toolspecific></transition> | timed nets
                <toolspecific tool='e'><arc ref='x'><entry><key>weight</key><value>2</value></entry></arc></toolspecific> | weight in tool data
                <transition id='u'><toolspecific tool='e'><uses from='a' weight='2'/></toolspecific></transition> | weight in tool data
                <toolspecific tool='e'><transition ref='t'><uses ref='a'><weight>2</weight></uses></transition></toolspecific> | weight in tool data
                <transition id='u'><toolspecific tool='e'><uses place='a' type='reset'/></toolspecific></transition> | special arc
                <place id='b'><toolspecific tool='e'><transition ref='t' type='read'/></toolspecific></place> | read arc
                <place id='b'><toolspecific tool='e' arcType='reset'/></place> | special arc
                <arc source='a' target='t'><name><type value='inhibitor'/></name></arc> | inhibitor arc in a name, a note or graphics
                <arc source='a' target='t'><graphics><type><text>reset</text></type></graphics></arc> | special arc in a name
                <arc source='a' target='t'><graphics><weight>2</weight></graphics></arc> | weight in a name
                <arc source='a' target='t'><inscription><graphics><text>2</text></graphics></inscription></arc> | no value
                <arc source='a' target='t'><inscription><toolspecific tool='e'><value>2</value></toolspecific></inscription></arc> | no value
                <place id='b'><initialMarking><graphics>2</graphics></initialMarking></place> | no value
                <arc source='a' target='t'><toolspecific tool='e'><key>weight</key><value>2</value></toolspecific></arc> | weight in tool data
                <arc source='a' target='t'><toolspecific tool='e'><props><key>owner</key><value>ada</value><key>weight</key><value>2</value></props></toolspecific></arc> | weight in tool data
                <arc source='a' target='t'><toolspecific tool='e' name='weight' value='2'/></arc> | weight in tool data
                <arc source='a' target='t'><toolspecific tool='e'><entry key='weight'><int>2</int></entry></toolspecific></arc> | weight in tool data
                <arc source='a' target='t'><toolspecific tool='e'><entry key='reset'><boolean>true</boolean></entry></toolspecific></arc> | special arc
                <arc source='a' target='t'><toolspecific tool='e'><weight><int>2</int></weight></toolspecific></arc> | weight in tool data
                <arc source='a' target='t'><toolspecific tool='e'><weight val='2'/></toolspecific></arc> | weight in tool data
                <arc source='a' target='t'><toolspecific tool='e'><property name='inhibitor'/></toolspecific></arc> | inhibitor arc in tool data
                <arc source='a' target='t'><toolspecific tool='e'><type name='inhibitor'/></toolspecific></arc> | inhibitor arc in tool data
                <arc source='a' target='t'><type name='inhibitor'/></arc> | no value
                <arc source='a' target='t'><inscription val='2'/></arc> | no value
                <place id='b'><initialMarking count='2'/></place> | no value
                <place id='b'><toolspecific tool='e'><tokens count='2'/></toolspecific></place> | marking in tool data
                <arc source='a'/> | has no 'target'
                <place id='t'/> | repeated
                <arc source='a' target='t'><type value='reset'/></arc> | reset arc
                <arc source='t' target='a' type='inhibitor'/> | from a place to a transition
                <arc source='a' target='t'><toolspecific><kind>inhibitor</kind></toolspecific></arc> | inhibitor arc in tool data
                <arc source='a' target='t'><toolspecific tool='e'><informational>true</informational></toolspecific></arc> | read arc in tool data
                <arc source='a' target='t'><toolspecific tool='e' type='inhibitor'/></arc> | inhibitor arc in tool data
                <arc source='a' target='t'><toolspecific tool='e'>inhibitor</toolspecific></arc> | inhibitor arc in tool data
                <arc source='a' target='t'><toolspecific tool='e' weight='2'/></arc> | weight in tool data
                <arc source='a' target='t'><graphics><toolspecific tool='e' type='inhibitor'/></graphics></arc> | inhibitor arc in tool data
                <arc source='a' target='t'><toolspecific tool='e'><annotation><weight>2</weight></annotation></toolspecific></arc> | weight in tool data
                <arc source='a' target='t'><toolspecific tool='e'><capacity>2</capacity></toolspecific></arc> | capacity in tool data
                <place id='b'><toolspecific tool='e'><inhibits ref='t'/></toolspecific></place> | inhibitor arc in tool data
                <transition id='u'><toolspecific tool='e'><input place='a' weight='2'/></toolspecific></transition> | weight in tool data
                <referencePlace id='r' ref='a'><toolspecific tool='e'><capacity>4</capacity></toolspecific></referencePlace> | capacity in tool data
                <toolspecific tool='e'><arc ref='x'><type>inhibitor</type></arc></toolspecific> | inhibitor arc in tool data
                <toolspecific tool='e'><arc ref='x'><weight><text>2</text></weight></arc></toolspecific> | weight in tool data
                <toolspecific tool='e'><transition ref='t' guard='x'/></toolspecific> | guard in tool data
                <toolspecific tool='e'><place ref='a' tokens='2'/></toolspecific> | marking in tool data
                <toolspecific tool='e'><place id='a' tokens='2'/></toolspecific> | marking in tool data
                <toolspecific tool='e'><arc id='x'><type>inhibitor</type></arc></toolspecific><arc id='x' source='a' target='t'/> | inhibitor arc in tool data
                <toolspecific tool='e'><arc source='a' target='t' weight='2'/></toolspecific> | weight in tool data
                <transition id='u'><toolspecific tool='e'><place id='a' capacity='5'/></toolspecific></transition> | capacity in tool data
                <toolspecific tool='e' inhibitorArcs='x'/> | inhibitor arc in tool data
                <name><toolspecific tool='e'><inhibitorArc/></toolspecific></name> | inhibitor arc in tool data
                <arc source='a' target='t' isInhibitor='true'></arc> | inhibitor arc in an attribute
                <arc source='a' target='t' kind='reset'></arc> | special arc
                <arc source='a' target='t'><toolspecific tool='e'><multiplicity>2</multiplicity></toolspecific></arc> | weight in tool data
                <arc source='a' target='t' color='Success'></arc> | token colours
                <arc source='a' target='t' weight='3'><hlinscription><structure><numberof><subterm><numberconstant value='2'/></subterm><subterm><useroperator declaration='dot'/></subterm></numberof></structure></hlinscription></arc> | two different weights
                <transition id='u' priority='1'/> | priorities
                <transition id='u'><toolspecific tool='e'><property key='priority'>1</property></toolspecific></transition> | priorities
                <transition id='u'><toolspecific tool='e'><property key='distributionType'>IMMEDIATE</property></toolspecific></transition> | immediate
                <transition id='u' delay='3'/> | timed nets
                <transition id='u'><toolspecific tool='e'><interval eft='1' lft='2'/></toolspecific></transition> | timed nets
                <transition id='u'><toolspecific tool='e'><guard>x</guard></toolspecific></transition> | guard
                <place id='b' maxTokens='3'/> | capacity in an attribute
                <place id='b' tokens='3'/> | marking in an attribute
                <place id='b' capacity='2'><toolspecific tool='e'><capacity>1</capacity></toolspecific></place> | capacity in tool data
                <place id='b'><toolspecific tool='e'><token color='red'/></toolspecific></place> | token colours
                <place id='b'><type><structure><usersort declaration='parts'/></structure></type></place> | coloured
                <place id='b'><initialMarking>1</initialMarking><initialMarking>1</initialMarking></place> | repeated label
                <place id='b'><initialMarking><text>1</text><text>1</text></initialMarking></place> | repeated label
                <toolspecific tool='e'><arcs><inhibitorArc from='a' to='t'/></arcs></toolspecific> | inhibitor arc in tool data
                <arc source='a' target='t' type='timed' inscription='[2,5]'/> | timed nets
                <transition id='u'><delay/></transition> | timed nets
                <place id='b' invariant='&lt;= 3'/> | age invariant
                <place id='b'><hlinitialMarking/></place> | coloured
                <place id='b' initialMarking='Red,1'/><place id='c' initialMarking='Blue,1'/> | several token colours
                <place id='b' initialMarking='1,000'/> | whole number
                <place id='b' initialMarking='2147483648'/> | whole number
                <place id='b'><initialMarking><token><value>3</value></token></initialMarking></place> | <token>
                <place id='b' initialMarking='3' capacity='2'/> | capacity
                <transition id='u' priority='1'/><transition id='v' priority='2'/> | priorities
                <transition id='u' timed='true'/><transition id='v' timed='false'/> | immediate
                <transition id='u'><type><text>XOR</text></type></transition> | <type>
                <referencePlace id='r' ref='r'/><arc source='r' target='t'/> | cycle
                <page id='t'><net/></page> | subprocess
                <arc source='a' target='t' type='normal'><arctype><text>inhibitor</text></arctype></arc> | two different types
                <arc source='a' target='t'><inscription><label>2</label></inscription></arc> | no value
                <arc source='a' target='t'>2</arc> | text outside its labels
                <name><arc source='a' target='t'/></name> | stands outside the net
                <place id='b'><graphics><initialMarking>1</initialMarking></graphics></place> | stands outside the net
                </net><page id='late'><transition id='u'/></page><net> | stands outside the net
                </net><net id='second'> | more than one net
                <place id='b'> | cannot read the XML
                """);
    }

    @ParameterizedTest
    @MethodSource("nets")
    void eachDialectGivesItsCounts(String content, String expected) {
        assertThat(counts(Models.parse(document(NODES + content)))).isEqualTo(expected);
    }

    @ParameterizedTest
    @MethodSource("refusals")
    void whatCannotBeHonouredIsRefusedWithItsCause(String content, String cause) {
        assertThatThrownBy(() -> Models.parse(document(NODES + "\n" + content)))
                .isInstanceOf(ModelException.class)
                .hasMessageStartingWith("main.tnces:2:")
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource({"UTF-8, ''", "UTF-8, \uFEFF", "ISO-8859-1, ''", "UTF-16, ''"})
    void theDeclaredEncodingIsHonouredPlainOrGzipped(String encoding, String mark) {
        String text = mark + "<?xml version='1.0' encoding='" + encoding + "'?>\r\n<!-- note -->"
                + SAMPLE.replace("'a'", "'größe'");
        byte[] bytes = text.getBytes(Charset.forName(encoding));
        Model model = ModelReader.read(Models.sources(bytes));
        assertThat(counts(model)).isEqualTo("2/1");
        assertThat(model.configurations().getFirst().places().getFirst().name()).isEqualTo("größe");
        assertThat(ModelReader.read(Models.sources(Gzip.pack(bytes)))).isEqualTo(model);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<transition id='t' timed='1'/><transition id='u' timed='0'/>",
                "<transition id='t'><timed>yes</timed></transition><transition id='u'><timed>no</timed></transition>",
                "<transition id='t' immediate='1'/><transition id='u' immediate='0'/>"
            })
    void timedAndImmediateTransitionsAreToldApartInAnySpelling(String transitions) {
        assertThatThrownBy(() -> Models.parse(document(transitions))).hasMessageContaining("mixes timed and immediate");
    }

    @Test
    void entitiesAndDtdsAreNeverLoaded(@TempDir Path folder) throws IOException {
        Path number = Files.writeString(folder.resolve("number.txt"), "4", StandardCharsets.UTF_8);
        String entity = "<!DOCTYPE pnml [<!ENTITY n SYSTEM '" + number.toUri() + "'>]>";
        assertThatThrownBy(() -> Models.parse(entity + document(NODES.replace(" 4 ", "&n;"))))
                .hasMessageContaining("entity");
        String missingDtd =
                "<!DOCTYPE pnml SYSTEM '" + folder.resolve("absent.dtd").toUri() + "'>";
        assertThat(counts(Models.parse(missingDtd + SAMPLE))).isEqualTo("2/1");
    }

    @Test
    void aDefaultInADtdIsRefusedAndOtherDeclarationsAreNot() {
        assertThatThrownBy(() -> Models.parse("<!DOCTYPE pnml [<!ATTLIST arc type CDATA 'inhibitor'>]>" + SAMPLE))
                .hasMessageContaining("default in a DTD");
        assertThat(counts(Models.parse("<!DOCTYPE pnml [<!ATTLIST arc type CDATA #IMPLIED>]>" + SAMPLE)))
                .isEqualTo("2/1");
    }

    /** Each line is what a net holds beside its nodes, then the tool and the words that are not read. */
    static Stream<Arguments> unread() {
        return table("""
                <arc source='a' target='t'><toolspecific tool='e'><gewicht>2</gewicht></toolspecific></arc> | e: <gewicht>
                <arc source='a' target='t'><toolspecific tool='e' gewicht='2'/></arc> | e: gewicht=
                <arc source='a' target='t'><toolspecific>hemmend</toolspecific></arc> | unnamed: bare text
                <arc source='a' target='t' gewicht='2'/> | unnamed: gewicht=
                <arc source='a' target='t'><inscription faktor='x'><text>1</text></inscription></arc> | unnamed: faktor=
                <place id='b' value='2'/> | unnamed: value=
                <place id='b'><name><toolspecific tool='e'><rate>2</rate></toolspecific></name></place> | e: <rate>
                <transition id='u'><toolspecific tool='WoPeD'><time>0</time><vorrang/></toolspecific></transition> | WoPeD: <vorrang>
                <transition id='u'><toolspecific tool='StochasticPetriNet'><property key='vorrang'/></toolspecific></transition> | StochasticPetriNet: key="vorrang"
                <toolspecific tool='e'><size places='1'/></toolspecific> | e: <size>, places=
                <toolspecific tool='e'><place id='own'><initialMarking><text>3</text></initialMarking></place></toolspecific> | e: <place>, id=, <initialMarking>, <text>
                <toolspecific tool='e'><place id='a'><initialMarking><text>3</text></initialMarking></place></toolspecific> | e: <place>, id=, <initialMarking>, <text>
                <toolspecific tool='e'><net><arc id='own'><type>inhibitor</type></arc></net></toolspecific> | e: <net>, <arc>, id=, <type>
                <place id='b'><toolspecific tool='e'><place id='own'><initialMarking>3</initialMarking></place></toolspecific></place> | e: <place>, id=, <initialMarking>
                <transition id='u'><toolspecific tool='e'><place id='own'><capacity>3</capacity></place></toolspecific></transition> | e: <place>, id=
                """);
    }

    @ParameterizedTest
    @MethodSource("unread")
    void whatIsNotKnownToBeHarmlessIsNamedUnlessItsToolIsIgnored(String content, String expected) {
        Sources sources = Models.sources(document(NODES + content));

        List<UnreadToolData> unread = ModelReader.parse(sources).unreadToolData();

        assertThat(unread)
                .map(data -> data.tool() + ": " + String.join(", ", data.words()))
                .containsExactly(expected);
        assertThat(unreadIgnoring(sources, "another")).isEqualTo(unread);
        assertThat(unreadIgnoring(sources, unread.getFirst().tool())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<toolspecific tool='nupn' version='1.1'><structure units='1' root='u' safe='true'><unit id='u'><places>a</places><subunits/></unit></structure></toolspecific>",
                "<place id='b' positionX='1' xmlns:g='urn:g'><graphics><glow level='3'/></graphics><toolspecific tool='e' version='1'/></place>",
                "<place id='b'><toolspecific tool='e'><capacity><text>2</text></capacity></toolspecific></place>"
            })
    void harmlessDataIsNotNamed(String content) {
        assertThat(unreadIgnoring(Models.sources(document(NODES + content)), "another"))
                .isEmpty();
    }

    @Test
    void aKnownWordIsRefusedAlsoIfItsToolIsIgnored() {
        Sources sources = Models.sources(
                document(NODES + "<arc source='a' target='t'><toolspecific tool='e' weight='2'/></arc>"));

        assertThatThrownBy(() -> unreadIgnoring(sources, "e")).hasMessageContaining("weight in tool data");
    }

    private static List<UnreadToolData> unreadIgnoring(Sources sources, String tool) {
        return ModelReader.parse(sources.ignoringToolData(List.of(tool))).unreadToolData();
    }

    @Test
    void aMessageNeverHoldsHalfACharacter() {
        assertThatThrownBy(() -> Models.parse("<pnml><net id=😀/></pnml>"))
                .message()
                .matches(StandardCharsets.UTF_8.newEncoder()::canEncode);
    }

    @Test
    void otherDocumentsAreRefused() {
        assertThatThrownBy(() -> Models.parse("<html/>")).hasMessageContaining("not PNML");
        assertThatThrownBy(() -> Models.parse(SAMPLE.replace("ptnet", "symmetricnet")))
                .hasMessageContaining("coloured");
        assertThatThrownBy(() -> Models.parse(document("<page>".repeat(10_000))))
                .hasMessageContaining("Depth limit");
    }

    @Test
    void toolDataBesideTheNetIsSearched() {
        String text = "<pnml><net id='n'><place id='p'/></net><toolspecific><inhibitorArcs/></toolspecific></pnml>";
        assertThatThrownBy(() -> Models.parse(text)).hasMessageContaining("inhibitor arc in tool data");
    }

    private static String document(String content) {
        return "<pnml><net id='n' type='http://www.pnml.org/version-2009/grammar/ptnet'>" + content + "</net></pnml>";
    }

    private static Stream<Arguments> table(String rows) {
        return rows.lines().map(line -> Arguments.of((Object[]) line.split(" \\| ")));
    }

    private static String counts(Model model) {
        Share share = PlainExplorer.explore(model).shares().getFirst();
        return share.states() + "/" + share.edges();
    }
}
