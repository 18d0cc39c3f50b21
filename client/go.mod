module depotledger.example/depot/client

go 1.23
