example.stock.StockApp
