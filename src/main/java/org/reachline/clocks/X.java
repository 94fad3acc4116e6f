package org.reachline.clocks;
final class X { static final int A=Integer.getInteger("a",1), B=Integer.getInteger("b",0), C=Integer.getInteger("c",0), D=Integer.getInteger("d",0), E=Integer.getInteger("e",0); }
