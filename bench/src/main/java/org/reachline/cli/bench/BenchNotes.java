package org.reachline.cli.bench;

/** What {@code bench --help} prints below the options. */
final class BenchNotes {
    static final String BENCH = """

            By default it times a local check with an empty store. Starting the nodes of --nodes is not timed. \
            The last line is a summary.

            An answer is right if its states, edges, deadlocks, violated invariants, properties and longest times \
            equal the saved ones, and unchecked if none was saved. The file of answers has lines as check --json \
            prints them, with 'model' set to the file's name, or to its path within the night.

            CPU time and peak memory add up the client and the nodes, sampled every 50 ms. They are unknown \
            unless --nodes or 'cluster up' has started the nodes on this machine.""";

    static final String NIGHT = """

            DIR holds r001/main.tnces and so on, and yesterday/main.tnces or base/main.tnces. Refusing an invalid \
            revision counts as an answer.

              --start warm      Check yesterday's model first, untimed.
              --start cold      Start from an empty store.
              --start no-reuse  Explore every configuration.

            With --cluster, the first two need a cluster that has not seen this night.

            The percentiles are those of the valid revisions' work.seconds. Results print in order, so the time to \
            the first counterexample is given twice: until it was printed, and for the quickest job that has one.""";

    private static final String FAULTS = """


              --fault half     The node runs for 20 ms in every 40.
              --fault slow     It runs for 20 ms in every 100.
              --fault stutter  It runs for 0.1 s in every 2.
              --fault stop     It gets TERM.
              --fault kill     It gets KILL.

            The report says when the node was called slow or had ended, and how long a search took to get over a \
            kill. With --cluster, a stopped or killed node stays down.""";

    static final String MODEL = """

            It reports the median run: states a second, resident bytes a state, and bytes sent an edge.

            Each peer follows each run, on as many cores, with tables sized for the count that is then known.

              Peer             Programs            Reads   Compared
              ltsmin           pnml2lts-mc         PNML    States and edges
              ltsmin-symbolic  pnml2lts-sym        PNML    States
              greatspn         DSPN-Tool, RGMEDD5  PNML    States
              spin             spin, gcc           Both    States
              tchecker         tck-reach           .tnces  The invariants that hold

            With --nodes, ltsmin is pnml2lts-dist under Open MPI's mpirun; give --threads, so that both get the same \
            cores. The last three get a translation, of one configuration with 'firing single'. Neither that nor \
            Spin's compilation is timed. Of these, only Spin uses several cores, and only without timers. \
            A peer that is missing, or for which \
            the model cannot be translated, is named and left out.""" + FAULTS;

    static final String SHORT_JOBS = """

            It needs --nodes or --cluster. The night is submitted under 120 owners, and what is left of it is \
            cancelled at the end.""" + FAULTS;

    static final String LEADER = """

            The nodes live in this process, on the ports after the leader's. Each needs about 12 open files.

            With --after, each earlier job has an edit of its own, an old model and a result of 10 kB. From 200 \
            nodes on, the catalog has three members and the leader is then killed, so that the next must read it \
            all. With the defaults, that takes about 9 minutes and 6 GB of temporary files.""";

    private BenchNotes() {}
}
