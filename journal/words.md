# Words beside the diagrams

Question for 64 one-core machines: does the product reach 7 s for transfer lines, controllers and safety cells with words, how much of that goes before the
search has turned, and is a ratio of 3 the right bound for turning? Threads cannot tell, since messages and cold compilers decide it.
