package causal_test

const wagon = "wagon/7"
